# F2361: a damaged index of 0.4.0 is backed up as sound

**Found by** reading the code, and by an independent, model-run test of upgrades and restores.

**How it showed.** An archive of 0.4.0 had given up blocks, and a sector of its index was bad. This release's `backup` succeeded.

**Cause.** `Inspection::of` read only the tip of an index in an old form. `backup verify` and the choice of an index in `restore` rest on it too.

**Fix.** It reads the old tree, the state, the hints and the lines of the given-up blocks, as for a new index.

**Tests.** [`backup/old_index_is_backed_up_unread`](../../tests/regression/cases/backup/old_index_is_backed_up_unread.py) and [`backup/backup_copies_a_damaged_old_index`](../../tests/regression/cases/backup/backup_copies_a_damaged_old_index.py).
