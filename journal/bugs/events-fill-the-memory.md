# F167: events fill the memory

**Found by** an independent, model-run test of the upgrade and the engine.

**How it showed.** Short calls that only emit events, for 20 coins, made every producer run out of memory, again at each restart.

**Cause.** The fix of F40 counted only storage. An event of two bytes takes over 100 in a receipt, and a leader names as many extensions as it has time for.

**Fix.** Events, outputs and messages count among a block's bytes.

**Test.** `receipts_count_too` in `crates/ledger/tests/ledger/memory.rs`, and `tests/regression/run F167`.

**Cost.** A block's extensions hold about 200,000 events at most.
