# F1033: an unmounted volume passes for an empty backup

**Found by** an independent, model-run test of backups.

**How it showed.** The node made its folder in the bare mount point, accepted `--trust-disk`, and began again at block 0.

**Cause.** A missing folder was created, and no manifest was taken for no blocks.

**Fix.** `--trust-disk` needs a manifest of this chain. A folder is created only where its parent holds the home, and no put makes it anew. A node notes in `data/backup-place` which folder had its backup, and waits if that is empty.

**Test.** `tests/regression/run backup/unmounted_backup_is_trusted`, which shows the bug on 0.4.0. It now creates the folder first, as the manual says. See also `no_backup_is_begun_under_a_volume_that_is_not_mounted` in `crates/cli/tests/nodes/continuous_backup.rs`.

**Cost, and what is left.** Operators create the folder, and remove `backup.to` for a start with `--trust-disk` if the place is new. A node with no data still begins a backup in an empty mount point that is itself named as the place.
