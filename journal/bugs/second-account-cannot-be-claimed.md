# F3281: a second account cannot be claimed through a gateway

**Found by** a model-run test of 0.6.0.

**How it showed.** `claim` failed if the key already opened another account.

**Cause.** The refusal of another's account did not ask for another pass.

**Fix.** It does.

**Test.** `tests/regression/run F3281`.
