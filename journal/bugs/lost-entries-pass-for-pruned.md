# F2366: lost entries pass for pruned

**Found by** an independent, model-run test of upgrades and restores.

**How it showed.** An archive lost the file with the only entries of given-up blocks. `backup` and `backup verify` succeeded.

**Cause.** Any missing file of lines was taken to have been deleted for room.

**Fix.** That is believed only if the rest fill over half of the room.

**Test.** [`backup/lost_entries_pass_for_pruned`](../../tests/regression/cases/backup/lost_entries_pass_for_pruned.py).
