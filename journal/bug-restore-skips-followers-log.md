# F295: blocks in a running follower's log were lost in a restore

An independent, model-run test of the operators' tools found it.

**How it showed.** One producer had an old backup, and a follower every later block. An empty producer jumped to the follower's state, the others followed, and the follower's window moved on.

**Cause.** A follower's blocks were taken only by a producer that it had dialled and whose very next block it had. Nobody could ask for them later.

**Fix.** A follower that meets a producer which seeks the chain makes wholes of the later segments in its log, and keeps them until they have a seal. The producers [salvage](bug-follower-backup-restores-nothing.md) them.

**Cost.** Up to a second window of disk at that follower, for good if the segments are never sealed. It keeps nothing if it has less than 256 MiB free, and no segment whose start has left its log.

**Tests.** `known-bugs/run F295`, and `producers_get_the_blocks_of_a_follower_that_is_no_archive_though_its_window_moves_on` in `crates/sim/tests/cluster/restored_followers.rs`.
