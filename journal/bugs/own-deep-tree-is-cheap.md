# F120: own deep tree is cheap

**Found by** an independent, model-run test of the core.

**How it showed.** One cheap long call made every node keep over 100 MB a block.

**Cause.** A write's depth is priced by the storage as it was when the call started, since a price may not depend on cuts.

**Fix.** The price stays. A block's effort counts [the bytes](block-makes-gigabytes.md) and [the far chunks](../../docs/internals/ledger.md#depth) of each 250 units of a step, and ends the step.

**Test.** `a_long_call_that_makes_its_own_tree_deep_is_cut_and_steps_in_every_block` in `crates/ledger/tests/ledger/memory.rs`, and `tests/regression/run F120`.

**Cost.** Such a call spans more blocks. What it keeps in all still costs less than it pins, which is F34.
