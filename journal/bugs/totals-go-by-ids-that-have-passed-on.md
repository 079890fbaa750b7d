# F3305: the totals go by ids that have passed on

**Found by** a model-run test of 0.6.0.

**How it showed.** After a renumbering, `treasury totals` printed Ann's income under the id that had become Bob's, and then two rows with that id.

**Cause.** It printed the id of each member's last payout, and never asked the register.

**Fix.** It reads the register's record of renames, and prints the present ids. That record is in every register that can rename, so old rules need nothing new. A scan of all members would have done too, but takes minutes for millions.
The totals do not say when they were printed. So the audit accepts their ids if there is one revision of the register at which all were right. A rename between printing and auditing does no harm.

**Test.** [`treasury/totals_go_by_ids_that_have_passed_on`](../../tests/regression/cases/treasury/totals_go_by_ids_that_have_passed_on.py), and for the audit [`treasury/leavers_totals_pass_for_a_joiners`](../../tests/regression/cases/treasury/leavers_totals_pass_for_a_joiners.py).

**Cost, and what is left.** The audit refuses totals of an earlier release that mix ids of different times: print them again. `statements` still gives the id that a member had at each payout, beside its time.
