# F2554: a restore ends an unconverted index of 0.3.0

**Found by** reading the code.

**Cause.** The conversion found where an index parts from the chain by comparing its lines, and that of 0.3.0 has none.

**Options.** Converting before the restore needs the blocks that the restore is there to bring back. So the conversion compares what that index does have: a hint for each payer, a call for each row, and no block later than its last.

**Fix.** It then goes back to the restored state, like an index of 0.4.0.

**Test.** [`backup/restore_ends_an_index_of_the_third_release`](../../tests/regression/cases/backup/restore_ends_an_index_of_the_third_release.py).
