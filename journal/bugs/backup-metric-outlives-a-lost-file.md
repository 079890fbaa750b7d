# F1001: the metric promises blocks that the backup has lost

**Found by** an independent, model-run review of the admitted limits.

**How it showed.** One parcel was deleted. `backup_height` went on rising, even after a restart, and `restore` later failed.

**Cause.** The node never looked at what it had sent.

**Fix.** A [scrubber](../checked-backups.md) lists the place and reads it back, and sends again what is lost. The metric is 0 until it has found the place whole.

**Test.** `tests/regression/run backup/backup_metric_outlives_a_lost_file`, which shows the bug on 0.4.0. So do `backup/faulty_store_breaks_the_promise` and `a_running_node_mends_its_backup_and_promises_nothing_where_it_cannot` in `crates/cli/tests/nodes/continuous_backup.rs`.

**Cost, and what is left.** Listings every 30 s, and up to 3 GB of reads a day from a bucket. The metric is too hopeful until the next check. For an object that has changed at the same size, that is until its turn to be read.
