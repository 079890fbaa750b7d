# F270: the last block before the upgrade was taken for a later one

**Found by** the treasury's sandbox tests, when the rule for late approvals was widened to 0.1.0.

**How it showed.** An approval that the last block of 0.2.0 held, and that waited across the upgrade, lapsed as if it had arrived afterwards.

**Cause.** The move runs at the time of its block's parent, and the comparison took that time for the new rules'.

**Fix.** Only a later block counts as after the upgrade.

**Test.** `an_approval_that_the_second_releases_last_block_held_is_not_taken_for_a_late_one` in `crates/treasury/tests/sandbox/upgrade.rs`.

**Cost.** None.
