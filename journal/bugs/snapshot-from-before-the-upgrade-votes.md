# F3220: a snapshot from 0.4.0 votes although its mark was deleted

**Found by** a model-run test of 0.6.0.

**How it showed.** Four machines were rolled back to snapshots from before the upgrade, and their marks deleted as the runbook says. They voted at once, and replaced a final payment.

**Cause.** A missing mark counted only if the data had the file `marked`, which 0.4.0 did not write.

**Fix.** Data that 0.4.0 may have voted on must find its mark too. A container's upgrade looks just like that rollback, so it is exempt, and the runbook now also has the operator make the file `COPY`.

**Test.** [`recovery/snapshot_from_before_the_upgrade_votes`](../../tests/regression/cases/recovery/snapshot_from_before_the_upgrade_votes.py).

**A side effect.** A producer of 0.4.0 that was stopped before its first block may have no mark yet. That was so in 7 of 160 such starts, and in none of 400 after a block. The node then names the step, `--marks none`, and the cases wait for that block.
