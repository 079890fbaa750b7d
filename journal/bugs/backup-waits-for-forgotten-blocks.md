# F1233: backup waits for forgotten blocks

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Every full backup waits 25 s for each segment that was given up, if one piece of that is left.

Three of four disks are lost with no backup, and the operators give the old blocks up. `backup` still asks for
each such segment, because the fourth producer has a piece. A gap of one day, at 2 s a block, would cost each
backup over four hours. With --control the fourth has lost its pieces too.

**Cause,** from reading the code. One piece counts as an offer of the segment.

**Fix.** A given-up segment is asked for only if a final quorum holds it again, as in a continuous backup. The node's own piece counts only while it hears no such quorum.

**Test.** [`backup/backup_waits_for_forgotten_blocks`](../../tests/regression/cases/backup/backup_waits_for_forgotten_blocks.py).
