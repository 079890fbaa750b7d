# F9: old approvals pay

**Found by** the project's own records, which admitted it.

**How it showed.** After the upgrade one officer paid a dividend that had been cancelled under 0.1.0. Two waiting
approvals paid where three had been needed.

**Cause.** 0.1.0 recorded neither cancels nor the time of a change of officers. The move guessed from nonces which
payouts had been cancelled, and missed one whose last approval was sent by hand. A waiting approval was doubted only
at a threshold of one.

**Fix.** The contracts no longer guess. An approval that 0.1.0 recorded has lapsed if its action depends on the members,
which all long calls do. One that waited under 0.1.0 stands only if the officers were never changed, or a dividend
begun before it kept a register with the same term, and for a payout the same revision.

**Test.** `the_approvals_of_whatever_the_first_release_may_have_cancelled_lapse` and
`old_waiting_approvals_that_needed_three_do_not_pay_once_two_are_enough` in `crates/treasury/tests/sandbox/upgrade.rs`.

**Cost, and what is left.** Officers give sound approvals again too. Where 0.2.0 has already added a second approval to a
doubtful one, nothing tells the two apart.

**Since rules 4.** Every pending approval lapses with the move, so nothing is left of this. See [Calls that carry their context](../calls-with-context.md).
