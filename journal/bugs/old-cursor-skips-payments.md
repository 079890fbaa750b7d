# F2062: a cursor of 0.4.0 skips payments after a restore

**Found by** reading the code.

**How it showed.** A program that had not asked since the upgrade went on from its cursor, and never saw a payment that the restored chain had at a lower height.

**Cause.** Such a cursor is only a place, so nothing in it shows its branch.

**Fix.** An archive accepts one only while it knows that it has followed one chain since it ran 0.4.0. A restore, a jump or an index of another branch ends that, and a new archive never knows it. Noting the height of a restore instead would have missed every archive that was emptied after it.

**Cost.** A new or restored archive refuses such a cursor even where it would have been right. A restore that was made under 0.4.0 stays unnoticed, as it was then.

**Test.** [`backup/old_cursor_skips_payments_after_a_restore`](../../tests/regression/cases/backup/old_cursor_skips_payments_after_a_restore.py).
