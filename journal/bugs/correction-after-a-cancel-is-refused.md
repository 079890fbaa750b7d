# F2455: correction after a cancel is refused

**Found by** an independent, model-run test of deadlines and late copies.

**How it showed.** An owner cancels a waiting upgrade and at once sends the right one, which is refused as overtaken.

The cancel is dated by the block that holds it, and the correction by the last confirmed block. So a
correction that is signed after the cancel, but before that is confirmed, counts as older. With --control she
waits for the cancel.

**Cause.** engine/approvals.rs take_back_sent dates the cancel by its block, while the correction is dated by the last confirmed block.

**Fix.** Under rules 6 an order [names its turn and its version](../turns-and-versions.md). The cancel of a waiting upgrade bears only on that upgrade's digest.

**Test.** [`contracts/correction_after_a_cancel_is_refused`](../../tests/regression/cases/contracts/correction_after_a_cancel_is_refused.py).
