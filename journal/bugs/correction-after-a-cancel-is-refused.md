# F2455: correction after a cancel is refused

**Found by** an independent, model-run test of deadlines and late copies.

**How it showed.** An owner cancels a waiting upgrade and at once sends the right one, which is refused as overtaken.

The cancel is dated by the block that holds it, and the correction by the last confirmed block. So a
correction that is signed after the cancel, but before that is confirmed, counts as older. With --control she
waits for the cancel.

**Cause.** engine/approvals.rs take_back_sent dates the cancel by its block, while the correction is dated by the last confirmed block.

**Fix.** None has been tried yet.

**Test.** [`contracts/correction_after_a_cancel_is_refused`](../../tests/regression/cases/contracts/correction_after_a_cancel_is_refused.py), which is expected to fail.
