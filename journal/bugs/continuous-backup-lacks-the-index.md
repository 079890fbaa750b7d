# F2067: a continuous backup lacks an irreplaceable index

**Found by** reading the code.

**How it showed.** An archive that had given up blocks lost its disk, and was restored from its continuous backup. It could list nothing from the gap up to the restore.

**Cause.** Only a full backup holds the index by account.

**Fix.** Where the backup has a gap, an archive sends its index once, as further parts of its next state. Later states list the same parts, so checking, mending and deleting needed no new code, and 0.5.0 passes over them.
A restored archive brings that index up to date from the blocks. See [An index that is never thrown away](../irreplaceable-index.md).

**Wrong guess.** We first let the index wait for "the next state". But the first state is sent before the sender has reached the gap, and the next comes 1,024 blocks later. So an archive's state now waits until it is known whether a gap lies before it.

**Left.** A gap that appears behind the backup's state gets its index with the next state, and the metric does not wait for that.

**Test.** [`backup/continuous_backup_lacks_the_index`](../../tests/regression/cases/backup/continuous_backup_lacks_the_index.py).
