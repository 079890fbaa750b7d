# F313: transfers to namesakes slow blocks

**Found by** an independent, model-run test of the ledger and the engine.

**How it showed.** After 29 coins of dust, 90,000 plain transfers to namesakes made a block of over 6 s.

**Cause.** The fix of [F116](deep-accounts-slow-blocks.md) asked the tree as it was before the block whether a name is taken. The write had just dropped that path from the cache.

**Fix.** It asks the tree that it has just written, whose path is in memory.

**Test.** `tests/regression/run F313`. No root changes, which the property test of `crates/ledger/src/rows.rs` holds.

**Cost, and what is left.** It costs nothing. The script allows a block 4 s, and passed on a quieter machine, but on a busy one three runs took 4.1 to 4.6 s. A path of 12 branches still weighs as one of 5.
