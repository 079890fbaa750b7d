# F2061: a restore deletes an irreplaceable index

**Found by** reading the code.

**How it showed.** After a restore in place, an archive that had given up blocks answered no history.

**Cause.** `restore` deleted the index, and so did the node if the index was ahead of the chain.

**Fix.** `restore` leaves it, or brings it from a full backup, which now holds it once blocks have been given up. The node serves as much of it as agrees with the chain, and takes it back to a saved state where they part. See [An index that is never thrown away](../irreplaceable-index.md).

**Test.** [`backup/restore_deletes_an_irreplaceable_index`](../../tests/regression/cases/backup/restore_deletes_an_irreplaceable_index.py).
