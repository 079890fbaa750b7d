# F3530: a gateway denies an old payment while its archive is away

**Found by** a model-run test of the fix of F3525. Release 0.6.0 does the same.

**How it showed.** With the gateway's archive stopped, a member's old payment got 404 and its nonce 410. Both should have said "try again".

**Cause.** The gateway heeds a node that could not say only for histories.

**Why it is open.** No fix has been tried. Answering "try again" for every unknown id while any node is away would keep clients from sending a lost payment again. The gateway must first tell whether the node that answered has the whole history.

**Test.** `tests/regression/run F3530`, which is expected to fail.
