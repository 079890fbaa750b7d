# F52: backups of different ages

An independent, model-run test of backup, restore, upgrade, audit and alerts found it.

**How it showed.** Backups of all four producers did not restore if their ages differed by over a window, and the blocks between were in none.

**Cause.** `backup` copied files, and behind its window a producer has only a piece of each block. The newest backup's pieces had no partners in the older ones.

**Fix.** After copying, `backup` finds the final blocks that the copy lacks, fetches them through a node's API, checks them against the seals and the chain of hashes, and writes them as wholes.
If it cannot, it fails. It also takes back each segment's mark of being shared, or the restored node would delete those wholes at its start, and its log as the window moved, before the others had their pieces.
`--partial` is the old copy, and says so.

The copy's log is opened through a disk that drops writes. Opening it plainly would rewrite the indexes of a copy in an earlier format.

**Tests.** `a_backup_holds_the_blocks_of_which_its_node_has_only_a_piece_or_fails` in `crates/cli/tests/nodes/backup.rs`, and `tests/regression/run F52`.

**Cost.** A backup is as large as the whole history, and fetches it anew each time: at most 4 MiB of pieces a second through a producer. That of a stopped node with a longer history than its window fails without `--api` or `--partial`.
