# F118: cancels fill blocks for free

**Found by** an independent, model-run test of the core.

**How it showed.** A key with 55 base units had thousands of cancels accepted, which filled blocks and crowded other people out.

**Cause.** Admission judged each cancel as if nothing else were pending, so that a sender whose money is all spoken for can still cancel.

**Fix.** Only the first cancel of a pending transaction or an open call is judged so. Any other must be able to pay beside the sender's other cancels.
Counting every cancel against the others was the first idea, and would have refused a sender who cancels all their pending payments.

**Test.** `cancels_must_pay_beside_each_other_but_every_pending_payment_can_be_cancelled` and the next in `crates/sim/tests/cluster/admission/floods.rs`.

**Cost.** The pool keeps a count for each pending nonce.
