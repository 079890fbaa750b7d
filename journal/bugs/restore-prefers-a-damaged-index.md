# F2174: restore prefers a damaged index

**Found by** an independent, model-run test of the fixes of indexes and of mending.

**How it showed.** `restore` takes the index from a backup that it has just called damaged, though it was given a sound one.

An archive has given up a segment, and has two full backups since. The newer has lost one
file of its index. `restore` warns of that, copies that index all the same, and reports success. The node
sets it aside, and lists nothing from the gap on. With --control neither backup is damaged.

**Cause.** `restore` chose an index by the backup's height alone.

**Fix.** It reads each index through, and takes the one that lists most of the given-up blocks. A damaged one comes last.

**Test.** [`backup/restore_prefers_a_damaged_index`](../../tests/regression/cases/backup/restore_prefers_a_damaged_index.py).
