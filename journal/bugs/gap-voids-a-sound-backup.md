# F2130: a gap voids a sound backup

**Found by** an independent, model-run test of upgrades and backups.

**How it showed.** While a continuous backup caught up over blocks that were given up, `restore --partial` took nothing from it.

**Cause.** The manifest names the gap at once, and a later state only afterwards. Readers took such a manifest for one of a backup that has not begun.

**Fix.** They read it like any other. `restore` names the missing blocks, and with `--partial` goes up to the gap. Holding the manifest back would not have helped backups that exist.

**Test.** [`backup/gap_voids_a_sound_backup`](../../tests/regression/cases/backup/gap_voids_a_sound_backup.py).

**Cost, and what is left.** The metric is 0 meanwhile, and `backup verify` fails with the cause.
