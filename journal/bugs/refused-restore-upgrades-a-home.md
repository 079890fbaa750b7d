# F2368: refused restore upgrades a home

**Found by** an independent, model-run test of upgrades and restores.

**How it showed.** After a `restore` that refused, release 0.3.0 no longer started on its home.

**Cause.** `restore` opens the home's disk, which writes the new format, before it has checked the backups.

**Fix.** A restore that refuses before it has written puts the earlier number back.

**Tried.** Opening the disk only after the checks was tried, and was not enough: `Home::is_upgraded`, on which the node's configuration depends, writes the format too.

**Test.** [`backup/refused_restore_upgrades_a_home`](../../tests/regression/cases/backup/refused_restore_upgrades_a_home.py).
