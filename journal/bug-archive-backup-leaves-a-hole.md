# F292: a restore from an archive left a hole

An independent, model-run test of the operators' tools found it.

**How it showed.** Producers that were restored from a follower jumped to its last checkpoint, which lay inside a segment. They answered 410 for that segment for good, beside an archive that had it.

**Cause.** No producer had all of the segment, so it got no seal, and a follower gave only sealed ones.

**Fix.** The producers [salvage](bug-follower-backup-restores-nothing.md) it.

**Cost.** Each runs the whole chain again for that one segment.

**Tests.** `known-bugs/run F292`, and `crates/sim/tests/cluster/restored_followers.rs`.
