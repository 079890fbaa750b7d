# F2366: lost entries pass for pruned

**Found by** an independent, model-run test of upgrades and restores.

**How it showed.** An archive lost the file with the only entries of given-up blocks. `backup` and `backup verify` succeeded.

**Cause.** Any missing file of lines was taken to have been deleted for room.

**Fix.** That is believed only if no older file is there, and the rest fill over half of the room.

**Left.** By reading, an index whose lines pass 12 GiB does delete those of given-up blocks, which are their only copy.

**Test.** [`crossings/lost_entries_pass_for_pruned`](../../known-bugs/cases/crossings/lost_entries_pass_for_pruned.py).
