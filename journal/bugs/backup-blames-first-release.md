# F294: a backup took any hole for what 0.1.0 had deleted

An independent, model-run test of the operators' tools found it.

**How it showed.** On an upgraded chain with a hole among blocks of rules 3, `backup` exited 0 without the blocks before the hole, which every producer served.

**Cause.** In an upgraded home the first block that nobody gave ended the search, since 0.1.0 deleted the oldest first. Nothing checked that the older ones were gone.

**Fix.** A block counts as deleted only if no producer has a seal of an earlier one (`marrowgate_sealed_blocks_from`). Otherwise the backup fails.

**Tests.** `crates/cli/tests/nodes/old_blocks.rs`, and `tests/regression/run F294`.
