# A lone producer that had pruned was not ready for 30 s after every start

**Found by** the regression case of F5, `tests/regression/cases/upgrade/passing_read_error.py`, once producers waited for their share of history.

**Cause.** A producer is not ready until it has its share or has asked in vain for 30 s. A lone one that had deleted blocks under 0.1.0 lacks some for good, and waited though it had nobody to ask.

**Fix.** A lone producer waits only while it is linked to an archive.

**Test.** `a_lone_producer_does_not_wait_for_history_that_nobody_could_give`, and that case.

**Cost.** A lone producer on a new disk may be ready for a moment before an archive links to it.

**Left.** Producers among several that pruned under 0.1.0 still wait those 30 s at every start.

**Since then.** The fix of F181 ends that wait.
