# F181: a pruned producer was unready at every start

An independent, model-run test of the disks, backups and history found it.

**How it showed.** A producer among several that deleted blocks under 0.1.0 was not ready for 36 s after each start. Its `lacking_segments`, which must be 0 before another disk is replaced, never fell to 0.

**Cause.** It could not tell a segment that nobody can seal from a share that is on its way, so it waited out its patience anew at each start.

**Fix.** Once every producer has answered a survey, too few have some block, and the chain was still under the first rules there, the segment and all before it are *forgone* (`crates/replica/src/archive/forgone.rs`).
The number is saved, and told to the other nodes. Such segments are still asked for, but counted apart and not waited for. A lone producer waits only while an archive is linked.

**Wrong guess.** The rules were first read only from blocks on the node's own disk. Where the deleted blocks end with a segment, the next is soon only a piece, so that block is now fetched.

**Cost.** The first start after the upgrade still waits, for about 15 s.

**History that was lost after format 1**, through too many lost disks, was still waited for at each start, for up to 36 s. A producer now saves the segments that it has given up (`rebuild.rs`).
They are still fetched and counted as lacking. If one comes after all, the rest are waited for again. A producer that gave up while the holders were down is ready at its next start, as it was at the end of the last.

**Tests.** `tests/regression/run F181`, and in `crates/sim/tests/cluster/rebuilding.rs` `a_producer_waits_at_no_start_for_segments_that_enough_others_call_forgone`
and `a_producer_does_not_wait_again_at_each_start_for_a_share_that_it_has_given_up`.
