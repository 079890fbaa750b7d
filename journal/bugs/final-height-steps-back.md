# F114: just after a restart, the final height fell

**Found by** an independent, model-run test with power cuts.

**How it showed.** `/v1/status` gave a final height, and then a lower one.

**Cause.** Until the receipt index was read in, the status came from the replica. It then came from the index's first snapshot, which could be older.

**Fix.** The history remembers the highest final height that the status has given, and publishes no snapshot below it.

**Test.** `no_snapshot_takes_back_a_final_height_that_was_told_without_one`, which failed with the check taken out.

**Cost.** A node may be ready one round of indexing later.
