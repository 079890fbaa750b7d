# F3467: a payout that the board had stopped ran to its end after a restore

**Found by** a model's reading of 0.6.0, and then shown on it.

**How it showed.** A dividend in coins was running when the backup was made. The board stopped it and paid by bank. The restored chain went on with the first, so a member was paid twice.

**Cause.** A frozen call knows only the facts of its start.

**Fix.** Under rules 7 the first block after a declared loss stops it, before any step: [the hold](../the-hold.md).

**Test.** [`losses/running_payout_outlasts_a_loss`](../../tests/regression/cases/losses/running_payout_outlasts_a_loss.py), and `hold` among the treasury's sandbox tests.
