# F1117: sponsored member cannot pay

**Found by** an independent, model-run test of clients' records.

**How it showed.** A follower that is a block behind refuses a member as `cannot_pay`, though a final block has let them pay.

A node is to say `cannot_pay` only with all that was confirmed when the request came. It does wait for those
blocks, but then keeps its first judgement if the sender's *balance* is unchanged (`stands` in
crates/http/src/submit/funds.rs). A member's fees come from the sponsor, so their balance shows nothing.

1. The board raises the allowance. Once that is final, the member sends through the follower.
2. A member with 5 coins pays 4 and cancels that. Once the cancel is final, they pay 4 again.

The follower's link is 300 ms slow. With --control it has caught up first.

**Cause.** The refusal stands if the sender's balance is unchanged, and sponsored fees never change it.

**Fix.** The replica judges the transaction again, as for [F1110](new-key-is-denied.md). Nothing guesses any longer at which changes could help a sender.

**Test.** [`treasury/sponsored_member_cannot_pay`](../../tests/regression/cases/treasury/sponsored_member_cannot_pay.py).
