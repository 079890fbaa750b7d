# F2176: late archive loses its index

**Found by** an independent, model-run test of the fixes of indexes and of mending.

**How it showed.** An archive that is started some minutes after the restored producers loses its oldest histories.

The chain has given up a segment, and goes back to a backup. The archive, a follower, is restored from the
same backup, so its index could go back to the restored state. But it looks for such a state only once the
node is ready, and by then the node has caught up and dropped it. The index is set aside.
With --control the archive starts together with the producer.

**Cause.** An index goes back only once it has seen that its blocks are lost. A node that starts late has by then jumped ahead, and dropped the restored state.

**Fix.** `restore` copies that state into the store of an index that is ahead, where it stays until the index next saves.

**Not taken.** Going back at once, or taking the backup's index. The chain may well go on as it was, and the later rows may be all that is left of a later gap.

**Test.** [`backup/late_archive_loses_its_index`](../../tests/regression/cases/backup/late_archive_loses_its_index.py).
