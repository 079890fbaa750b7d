# F2370: restore hides a damaged index

**Found by** an independent, model-run test of upgrades and restores.

**How it showed.** `restore` succeeded without `--partial`, though the only index by account that it had was damaged and could not be made again.

**Cause.** A full backup's damaged files are tolerated, since the restore checks its blocks and state later. Nothing checked the index so.

**Fix.** It refuses before it writes, unless it has `--partial`.

**Test.** [`backup/restore_hides_a_damaged_index`](../../tests/regression/cases/backup/restore_hides_a_damaged_index.py).
