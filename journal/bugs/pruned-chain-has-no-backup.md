# F175: a pruned chain has no backup

An independent, model-run test of the disks, backups and history found it.

**How it showed.** A chain whose early blocks 0.1.0 deleted can have only a `--partial` backup.

**Cause.** `complete_copy` demanded every block down to the first.

**Fix.** A block counts as gone only if the home began in format 1 or a later block has its rules, the copy has no file of its segment, and a current producer has sought it for 15 s with every other
in reach and none still rebuilding. The command then says from which block on the copy is complete. Any other block that does not come still fails it. Earlier
segments are fetched if the copy has a file of them.

A follower that is away may have such blocks, and no producer can know that. So the message speaks of producers alone.

**Tests.** `a_backup_begins_after_the_blocks_that_format_1_deleted_and_says_so` in `crates/cli/tests/nodes/backup.rs`, and `tests/regression/run F175`.

**Cost.** Each backup of such a chain waits for 15 s or more, and needs every producer up. That of a follower needs `--api` with a producer.
