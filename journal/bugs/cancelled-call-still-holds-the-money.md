# F1226: cancelled call still holds the money

**Found by** an independent, model-run test of the follower tree and catching up.

**How it showed.** After a cancel is final, a node says `cannot_pay` for money that only the cancelled call had claimed.

A call with nearly all of its sender's money waits in a node's pool behind a crowd at a locked contract. The
sender cancels its nonce, and that is final. The node shows the whole balance, but refuses a transfer of half
of it for good, since the dead call keeps its claim until a block has held it.

With --control there is no crowd.

**Cause,** from reading the code. The pool releases a claim only when a block holds that very transaction.

**Fix.** None has been tried yet.

**Test.** [`peers/cancelled_call_still_holds_the_money`](../../known-bugs/cases/peers/cancelled_call_still_holds_the_money.py), which is expected to fail.
