# F291: a restore in the manual's order left the blocks of 0.1.0 on one disk

An independent, model-run test of the operators' tools found it.

**How it showed.** A follower's backup went into one producer's home. All were started, and then restarted with `--trust-disk`. The others answered 410 for good for every block of rules 1.

**Cause.** One copy of such a block was enough only for a producer whose disk was empty at the start with that option. The first start had already fetched the state.

**Fix.** A producer notes that its disk began empty, and any later start with the option counts. Where the chain can be run from its genesis, the blocks are [salvaged](follower-backup-restores-nothing.md) with no trust at all.

**Cost.** One empty file.

**Tests.** `crates/cli/tests/nodes/old_blocks.rs`, and `tests/regression/run F291`. With `--pruned` nothing can be salvaged.

**Since then** what was left open has been fixed by [holders' ranges and an offline restore](../restore.md).
