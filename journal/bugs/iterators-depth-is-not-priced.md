# F141: iterator's depth is not priced

**Found by** an independent, model-run test of the core.

**How it showed.** One cheap long call that iterated over a crafted snapshot slowed every block, and 100 short ones stopped the chain for minutes.

**Cause.** `iter_next` paid for no depth after an iterator's first entry, since a whole scan passes fewer branches than entries. A scan that stops after two does not.

**Fix.** At the prices of rules 3 every entry pays for its depth. That alone left the same hole for calls that had pinned older prices,
for a call that reads a tree which it made deep itself, and for `snapshot_open` of an absent key. So a run or a piece of a step also ends once
it has taken more far chunks than its fuel could pay for. That alone, tried first, let a stranger's keys make a capped method lock its contract.

**Test.** The last three tests of `crates/ledger/tests/ledger/depth.rs`, and `tests/regression/run F141`.

**Cost.** Scanning entries that lie over 16 deep costs more. A call that takes depth which it does not pay for may get fewer than 250 units in
a guaranteed step, and may become a computation though it needs under 2,000, even under a cap. Its result and fee stay the same.
