# F1048: smaller blocks stranded accepted calls

**Found by** an independent, model-run test of changes of the chain.

**How it showed.** After `ordinary_units` was lowered during a crowd, about 22,000 accepted calls reached no block.

**Cause.** A batch's weight and bulk were kept as worked out under the old parameter, and no new block had room for that bulk.

**Fix.** Both are worked out again at each change.

**Test.** The case `ledger/smaller_blocks_strand_waiting_calls`, which fails on 0.4.0. Also `a_batch_that_has_outgrown_the_blocks_by_a_change_is_still_chosen`.
