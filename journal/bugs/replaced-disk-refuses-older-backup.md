# F1029: a rebuilt home refuses older backups

**Found by** an independent, model-run test of backups.

**How it showed.** `restore` said that nothing showed a sound backup to be of the same branch.

**Cause.** That was judged by block hashes, which a producer that has fetched its pieces does not have.

**Fix.** Its seal of the backup's last complete segment shows the same. The backup is then read only up to that segment's end. Saving hashes in a fill would not have helped homes that exist.

**Test.** `tests/regression/run backup/replaced_disk_refuses_older_backup`, which shows the bug on 0.4.0.

**Cost, and what is left.** [F2135](unsealed-home-refuses-older-backup.md) covers a home that lacks that very seal.
