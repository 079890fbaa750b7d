# F220: a lone producer did not mend a segment from its own disk

An independent, model-run test of the operators' tools found it.

**How it showed.** A lone producer's seal was damaged after the segment had left the log. Its 64 blocks answered 410 for good, though the whole was intact, and every backup failed.
Likewise a segment that met a read error while it was being sealed stayed lacking after the error had passed.

**Cause.** A table was made only from the log, and only once. Every later try asked the peers.

**Fix.** When the peers have failed to give a seal, the node reads the blocks out of the whole, checks that they form a chain, and makes the table anew (`table_from_whole`).
A log that has failed once now counts in the survey that follows, so it is read again.

**Cost.** A segment that is really damaged in the log is read again at each try, which is at least every ten minutes.

**Tests.** `a_lone_producer_makes_a_lost_or_damaged_seal_again_from_the_whole` and `a_lone_producer_seals_a_segment_once_a_read_error_has_passed` in `crates/sim/tests/cluster`, and `tests/regression/run F220`.
