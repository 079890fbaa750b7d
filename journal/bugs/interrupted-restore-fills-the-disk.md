# F3209: each interrupted restore leaves a copy of the backup behind

**Found by** a model-run test of 0.6.0.

**How it showed.** After a few interrupted restores of a continuous backup, the home had no room for another.

**Cause.** The folder in which it was unpacked had a new name each time, and went only if the command ended by itself.

**Fix.** A command locks its folder, and removes those of others that have files and no lock. `backup verify` does the same in the temporary folder.

**Test.** [`recovery/interrupted_restore_fills_the_disk`](../../tests/regression/cases/recovery/interrupted_restore_fills_the_disk.py).
