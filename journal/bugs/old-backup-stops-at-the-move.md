# F1805: a backup of 0.4.0 stopped at the move

**Found by** an independent, model-run test of mixed versions.

**How it showed.** Just after the move to rules 5, `backup` of 0.4.0 succeeded on a stopped node, with a manifest that ended at the move.

**Cause.** That of [F1802](old-binary-erases-final-blocks.md): 0.4.0 took blocks that it could not decode for damage.

**Fix.** The log now has a version that 0.4.0 refuses, so that backup fails and stays marked as unfinished.

**Test.** [`upgrade/old_backup_stops_at_the_move`](../../tests/regression/cases/upgrade/old_backup_stops_at_the_move.py).
