# F2133: a short restore is called up to date

**Found by** an independent, model-run test of upgrades and backups.

**How it showed.** `restore --partial` could not use a later backup, and said that the home "was already as new as every backup".

**Cause.** The result said only whether the home had advanced.

**Fix.** It also has the last final block that any backup tells of, and the command says when it ends before that.

**Test.** [`backup/short_restore_is_called_up_to_date`](../../tests/regression/cases/backup/short_restore_is_called_up_to_date.py).

**Cost, and what is left.** None.
