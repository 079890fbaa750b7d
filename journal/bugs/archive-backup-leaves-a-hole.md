# F292: a restore from an archive left a hole

An independent, model-run test of the operators' tools found it.

**How it showed.** Producers that were restored from a follower jumped to its last checkpoint, which lay inside a segment. They answered 410 for that segment for good, beside an archive that had it.

**Cause.** No producer had all of the segment, so it got no seal, and a follower gave only sealed ones. One that is no archive then also deleted the blocks, as its window moved on.

**Fix.** The producers [salvage](follower-backup-restores-nothing.md) it. A follower that meets a producer which seeks the chain makes wholes of the later segments in its log, and keeps them until they have a seal.

**Cost.** Each runs the whole chain again for that one segment. The follower may take a second window of disk, for good if no seal comes.
It keeps nothing if it has less than 256 MiB free, and no segment whose start has left its log.

**Tests.** `tests/regression/run F292`, and `crates/sim/tests/cluster/restored_followers.rs`.
