# F303: a long halt strands a cancel

**Found by** an independent, model-run test of the core.

**How it showed.** After 210 s of a halt with a trickle of cancels, a producer accepted one more, could not send it, and paid its target.

**Cause.** Sealing counted each tiny batch as 1/4,096 of a block, and stopped at 12,288 of them. Admission went by weight, and accepted on.

**Fix.** That of [F301](top-ups-hold-back-cancels.md): sealing does not count cancels, and leaders count them by weight. A block names only 4,096 batches, so a leader [copies](cancels-hold-up-a-batch.md) the cancels that it needs from the rest.

**Tests.** `a_cancel_wins_after_a_halt_that_has_left_thousands_of_tiny_batches` in `crates/sim/tests/cluster/admission/floods.rs`, and `tests/regression/run F303`.

**Cost.** A producer that returns after such a halt is sent every one of those batches. With 20,000 of them the first block came at once.
