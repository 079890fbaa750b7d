# F3238: after a restore, a member cancelled a cash-out that the bank had paid

**Found by** a model-run test of 0.6.0.

**How it showed.** A restore lost a run, so its requests waited again. A member cancelled before the treasurer had put it back, and had the money and the coins.

**Cause.** The fund did not know that the chain had lost blocks.

**Fix.** Under rules 7, [the hold](../the-hold.md) refuses the cancel of any request from before the loss.

**Test.** [`losses/paid_cash_out_is_cancelled_after_a_restore`](../../tests/regression/cases/losses/paid_cash_out_is_cancelled_after_a_restore.py), and `hold` among the treasury's sandbox tests.
