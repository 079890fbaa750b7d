# F2067: a continuous backup lacks an irreplaceable index

**Found by** reading the code.

**How it showed.** An archive that had given up blocks lost its disk, and was restored from its continuous backup. It could list nothing from the gap up to the restore.

**Cause.** Only a full backup holds the index by account.

**Fix.** None has been tried. New payments are listed, and a full backup or another archive's folder mends the rest. See [An index that is never thrown away](../irreplaceable-index.md).

**Test.** [`backup/continuous_backup_lacks_the_index`](../../tests/regression/cases/backup/continuous_backup_lacks_the_index.py), which is expected to fail.
