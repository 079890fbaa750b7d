# F2361: a damaged index of 0.4.0 is backed up as sound

**Found by** reading the code.

**How it showed.** An archive of 0.4.0 had given up blocks, and a sector of its index was bad. This release's `backup` succeeded.

**Cause.** `Inspection::of` read only the tip of an index in an old form. `backup verify` and the choice of an index in `restore` rest on it too.

**Fix.** It reads the old tree, the state, the hints and the lines of the given-up blocks, as for a new index.

**Test.** [`salvage/backup_copies_a_damaged_old_index`](../../known-bugs/cases/salvage/backup_copies_a_damaged_old_index.py).
