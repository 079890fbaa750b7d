# F366: a backup ends at damage in the last log file, and exits 0

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** With a sector of the last log file zeroed, `backup` of a node that was final at 81 said `current`, and ended at 64. A restore from it lost a final payment.

**Cause.** The copy's last height came from the damaged copy itself. The command had read the node's final height, but kept only whether it was current.

**Fix.** The copy must reach the height that the node gave, or the command fails and the folder stays marked as unfinished.

**Test.** `a_backup_does_not_end_at_damage_while_its_node_has_later_final_blocks` in `crates/cli/tests/nodes/backup.rs`, which failed without the fix, and `tests/regression/run F366`.

**Cost, and what is left.** No cost. A stopped node gives no height, so its backup still ends at such damage, and says that the chain may have later final blocks.

**Since then** what was left open has been fixed by [holders' ranges and an offline restore](../restore.md).
