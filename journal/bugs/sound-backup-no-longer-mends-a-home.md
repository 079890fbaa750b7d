# F2373: sound backup no longer mends a home

**Found by** an independent, model-run test of backups.

**How it showed.** On a chain with given-up blocks, a home with a damaged state could not be restored from a later, sound backup.

**Cause.** That of [F2372](mended-state-cannot-be-read-back.md). The home's state was mended merely to prove some receipts, and the failure of that optional run ended the restore.

**Fix.** The mending of states is undone.

**Test.** [`backup/sound_backup_no_longer_mends_a_home`](../../tests/regression/cases/backup/sound_backup_no_longer_mends_a_home.py).
