# F2469: seeker keeps a lost change

**Found by** an independent, model-run test of nodes from lost branches.

**How it showed.** A producer that seeks the chain takes a lost change from a follower that has found their conflict.

As in recovery/follower_unseats_a_rebuilt_producer, but the rebuilt producer's data is moved to other
files, and it gets --trust-disk, so it seeks the chain. The follower shows it the given-up change in spite
of the conflict, and it saves that. It then says that it votes, but its votes do not count, even after a
restart. With --marks it has only lost its folder of marks, has no --trust-disk, stops with 78, and is no
better after a restart. With --control the follower stays off.

**Cause.** succession.rs `show`: `may_mislead` is now off for any link whose status `seeks_chain`. That brings F2225 back for a single producer on a moved disk with --trust-disk: it believes the stray follower, recovers from its colleagues, and saves the lost handover with its next vote record. With --marks (only its folder of marks is lost, no --trust-disk) the follower stops it with 78, and after its restart its votes do not count either. The fix of F2346 caused it.

**Fix.** Ended by [timelines](../timelines.md). A lost branch is now another timeline, whose nodes do not link and whose certificates do not count.

**Test.** [`recovery/seeker_keeps_a_lost_change`](../../tests/regression/cases/recovery/seeker_keeps_a_lost_change.py).
