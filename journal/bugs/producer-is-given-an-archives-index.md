# F2365: a producer is given an archive's index

**Found by** an independent, model-run test of upgrades and restores.

**How it showed.** A producer that is no archive was restored from an archive's backup, on a chain with given-up blocks. The index by account filled its disk, and the restore failed at each try.

**Cause.** `restore` copied the best index into any home, though only an archive opens it.

**Fix.** Only an archive gets it. A node that is made an archive later gets it by another `restore`.

**Test.** [`backup/producer_is_given_an_archives_index`](../../tests/regression/cases/backup/producer_is_given_an_archives_index.py).
