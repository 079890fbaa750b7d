# F1226: cancelled call still holds the money

**Found by** an independent, model-run test of the follower tree and catching up.

**How it showed.** After a cancel is final, a node says `cannot_pay` for money that only the cancelled call had claimed.

A call with nearly all of its sender's money waits in a node's pool behind a crowd at a locked contract. The
sender cancels its nonce, and that is final. The node shows the whole balance, but refuses a transfer of half
of it for good, since the dead call keeps its claim until a block has held it.

With --control there is no crowd.

**Cause.** The pool releases a claim only when a block holds that very transaction.

**Fix.** When a sender seems short, those of their pending transactions that have lost their nonce or expired keep only the fee that a block can still take (`inbox/lapsed.rs`). They still go into a block. It costs one walk over the pool for each block in which a sender with pending transactions seems short.

**Test.** [`network/cancelled_call_still_holds_the_money`](../../tests/regression/cases/network/cancelled_call_still_holds_the_money.py).
