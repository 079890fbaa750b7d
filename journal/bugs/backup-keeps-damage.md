# F174: a backup keeps damage

An independent, model-run test of the disks, backups and history found it.

**How it showed.** `backup` copies a damaged block without reading it, and says that it holds every block.

**Cause.** `complete_copy` asked only the saved index and the names of files.

**Fix.** It reads and decodes every block from the copy, and fetches the segment of one that fails. It reads all of the latest final state, and each block that a start would
replay on it. Damage there fails the command, since no API gives a state.

**Tests.** `a_backup_does_not_claim_a_damaged_block_or_state` in `crates/cli/tests/nodes/backup.rs`, and `tests/regression/run F174`.

**Cost.** A full backup reads its copy once more, which has not been timed. `--partial` still checks nothing.
