# F2207: cancelled payouts outrun an approval

**Found by** an independent, model-run test of the fixes of sheets and payments.

**How it showed.** A withdrawal's last approval runs out of units after 63 cancels of running payouts. treasury.md says that so many leave a recorded approval standing, and the withdrawal is still listed. But the last approval reads them all, prepays a fixed 2,000 units, is sent, and fails.

**Cause.** contracts/treasury-core/src/cancels.rs end now costs about 28 units for each cancel of a running call, and a withdrawal's approval prepays a fixed 2,000, so about 60 exhaust it. An earlier fix brought this in.

**Fix.** The fund went through the cancels three times for one recorded proposal, and the other contracts twice. Each now does so once, and once more for a call that was signed before them.
With 64 cancels in both, a withdrawal takes under 1,500 units, so no client needs to prepay more. `an_approval_can_read_the_most_cancels_within_what_it_prepays` holds that.

**Test.** [`treasury/cancelled_payouts_outrun_an_approval`](../../tests/regression/cases/treasury/cancelled_payouts_outrun_an_approval.py).
