# F140: cold deep reads stall blocks

**Found by** an independent, model-run test of the core.

**How it showed.** 600 short calls that read crafted deep keys, for about 10 coins in all, stopped the chain for over a minute.

**Cause.** Effort counted a deep branch as its fuel, 300 ns. One that no cache has takes 5,000.

**Fix.** Under rules 3 each chunk beyond a lookup's sixth counts 5,000 ns. The count follows from keys and content, and from no cache.
Counting only beyond the 16 branches that fees leave free was the first idea, and would have left paths of 16 counted at a seventh of their time.

**Test.** `a_block_runs_no_more_deep_reads_than_its_slot_has_time_for_if_none_is_cached` in `crates/ledger/tests/ledger/depth.rs`, and `tests/regression/run F140`.

**Cost.** No fee changes. A contract whose keys lie deeper than six runs fewer calls in a block's first helping, even if all are cached.
A test in `memory.rs` that fits writes to one deep key into one block now sends 20, where it sent 40.
