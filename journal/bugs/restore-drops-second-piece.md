# F1340: `restore` gives a producer only one of its pieces

**Found by** reading, in an independent, model-run test of backups.

**How it showed.** After one of seven producers had left, another kept two pieces of each segment. Restored from its own partial backup, it had one.

**Cause.** The restore took only the first piece of the producer's duty.

**Fix.** It takes each that any backup has.

**Test.** `tests/regression/run backup/restore_drops_second_piece`, which shows the bug on 0.4.0. My first form had four producers and passed there, since two of their pieces give the whole segment.

**Cost, and what is left.** None.
