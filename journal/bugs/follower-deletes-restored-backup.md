# F400: a follower deleted the old blocks of a full backup as it started on it

**Found by** an independent, model-run test of history, backups and restores.

**How it showed.** Every disk was lost, and a full backup went into the home of a follower that was no archive. It deleted the old segments at once, the producers went on from its state, and every node answered 410.
It took a backup with seals: a producer's, or that of a follower which had been restored before.

**Cause.** For a follower, a seal meant that the segment was safe with the producers. A backup's seals say that of disks which may be gone. It also cut the backup's log to its own window before it had met a producer.

**Fix.** On a backup, such a follower takes its seals for mere tables, so it keeps each whole until the producers give the seal again. It deletes nothing until it has caught up, by when a producer that seeks the chain has made it keep its log. With under 256 MiB free it still cuts the log.

**Cost.** That start writes each seal once more.

**Tests.** The two tests of a backup in `crates/sim/tests/cluster/salvage.rs`, and `tests/regression/run F400`.
