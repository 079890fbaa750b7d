# F1265: the metric outlives a damaged manifest

**Found by** an independent, model-run test of backups.

**How it showed.** While the chain was halted, the metrics showed a whole backup that `verify` refused.

**Cause.** The checks used the manifest in memory.

**Fix.** Each check reads back the last manifest. If that is damaged, the metric is 0 and the node puts another.

**Test.** `tests/regression/run backup/metric_outlives_a_damaged_manifest`.

**Cost, and what is left.** One more request in each check.
