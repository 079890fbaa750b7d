# F1843: a revoked withdrawal blocks the next

**Found by** an existing test of real nodes, before any release had the fault.

**How it showed.** An officer made a withdrawal without `--id`, proposed a like one, and revoked that. A third was refused as "paid by other officers, or from another machine". The test waited for its transaction, and timed out.

**Cause.** A machine remembers only the last like payment whose outcome it has shown. The revoked proposal took that place, so the paid one looked like another machine's.

**Fix.** A withdrawal's name follows from how many like ones are paid. A machine that has already shown the next name had got past the last paid one, so it may go on.

**Test.** `treasury::reruns::the_rerun_of_an_unnamed_withdrawal_is_refused_and_its_name_carries_it_on`, unchanged.
