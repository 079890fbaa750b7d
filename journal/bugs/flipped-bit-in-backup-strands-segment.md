# F295: one flipped bit in the only backup kept a segment on one disk

An independent, model-run test of the operators' tools found it.

**How it showed.** A bit of a receipt of 0.1.0 had flipped in the backup from which a chain was restored. The other producers answered 410 for those 64 blocks for good.

**Cause.** A corrected block that no peer had was served, but never packed, so its segment got no seal.

**Fix.** The block is now [proved by running the chain again](wide-damage-wrongly-corrected.md), and then packed like any other. Where that cannot be done, because an earlier block is gone, it still gets no seal.

**Tests.** `crates/cli/tests/nodes/corrections.rs`, and `tests/regression/run F295`.
