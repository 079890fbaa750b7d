# F1811: rerun disowns its running list

**Found by** an independent, model-run test of a cooperative's year.

**How it showed.** A sole officer pays a list with --latest-holders, and the command ends while the payout runs. A member's
shares change. The same command again does not follow the payout: it takes that for another list, fails, and
says to use a new id. With --control the register does not change.

**Cause.** `treasury/src/list.rs` `ListPlan::still_stands` counts a pending proposal, but not a payout that runs or waits without one. So the list is planned anew with another revision, and `cli/…/list.rs` `upload` takes it for another.

**Fix.** A list that runs or waits now counts as standing, so its rerun follows it.

**Test.** [`treasury/rerun_disowns_its_running_list`](../../tests/regression/cases/treasury/rerun_disowns_its_running_list.py).
