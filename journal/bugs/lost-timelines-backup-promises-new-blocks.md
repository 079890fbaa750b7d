# F3312: the metric of a lost timeline's backup promises new blocks

**Found by** a model-run test of 0.6.0.

**How it showed.** After a restart `marrowgate_backup_height` gave the lost timeline's last height, while nothing new was being saved.

**Cause.** The sender reported the manifest's height before it knew that the backup was of its own branch.

**Fix.** It refuses at once a backup whose last block its timeline has discarded. On a restarted chain the metric stays at 0 until the node has seen that the backup is of its branch. `backup verify` names the timeline.

**Test.** [`backup/lost_timelines_backup_promises_new_blocks`](../../tests/regression/cases/backup/lost_timelines_backup_promises_new_blocks.py).
