# F2553: nothing says when a backup was last read back whole

**Found by** reading the code.

**Cause.** Changed bytes are found only in their turn, so `marrowgate_backup_height` can be too hopeful for as long as a pass takes. No design avoids that, but nobody could see how long it was.

**Fix.** The pass is saved in the node's data, where it had begun at a random object after each start. `marrowgate_backup_check_age_seconds` gives its age, with an alert at 30 days.
Reading faster unasked would cost a bucket's owner money, so the alert's remedy is a setting.

**Test.** [`backup/check_age_is_unknown`](../../tests/regression/cases/backup/check_age_is_unknown.py).
