# F290: one forgone segment hid every earlier share

An independent, model-run test of the operators' tools found it.

**How it showed.** Of two producers that kept everything under 0.1.0, one had a hole or a flipped bit. After the upgrade a wiped producer was ready and lacked nothing within a second, with none of its pieces of the sealed segments before the hole. Four disks replaced in turn lost block 1 for good.

**Cause.** One number said where the deleted segments end, on the assumption that only the oldest can have too few copies. Also, the hole's segments were tried first, for 3 s each, so that the sealed ones waited until the producer had given up.

**Fix.** Each node tells the first segment that it has a seal of, and the number never passes that. When a segment has no seal, fetching goes on upward from the first that has one.

**Cost.** One more field in the status. A liar can make forgone segments count as lacking.

**Tests.** `tests/regression/run F290`, and the two tests named `a_wiped_producer_*` in `crates/sim/tests/cluster/rebuilding.rs`.
