# F1804: a restore of 0.4.0 took a node back

**Found by** an independent, model-run test of mixed versions.

**How it showed.** Just after the move to rules 5, `restore` of 0.4.0 dropped a home's blocks since the move, and said that it was as new as every backup.

**Cause.** That of [F1802](old-binary-erases-final-blocks.md): 0.4.0 took blocks that it could not decode for damage.

**Fix.** The log now has a version that 0.4.0 refuses before it writes anything.

**Test.** [`upgrade/old_restore_takes_a_node_back`](../../tests/regression/cases/upgrade/old_restore_takes_a_node_back.py).
