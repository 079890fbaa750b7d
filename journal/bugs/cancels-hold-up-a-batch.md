# F302: a stranger's cancels hold up a producer's transactions

**Found by** an independent, model-run test of the core. The first fix of [F169](many-cancels-lose.md) caused it.

**How it showed.** A stranger kept over a block of cancels pending, and a few in each batch named transfers of theirs in one ordinary batch. That producer's later transactions waited 16 blocks.

**Cause.** A batch took along every whole batch that cancelled anything in it, which can be more than a block. Its author's later batches waited behind it.

**Rejected.** Letting the later batches pass. The stranger then puts one transfer into each batch, and holds up those who share it.

**Fix.** A leader takes along single cancels, at most four for a transaction, and seals those that no chosen batch holds into a batch of its own. What a batch needs then depends on its own size alone.
With the default genesis that is under a third of a block. Nothing is copied while all cancels fit the block.

**Tests.** `a_strangers_cancels_hold_up_no_transaction_in_the_batch_of_their_targets_or_after_it` in `crates/sim/tests/cluster/admission/floods.rs`,
`a_block_holds_each_cancel_of_its_payments_once_and_stays_within_its_weight` and `a_long_chain_of_cancels_holds_up_no_batch` in `crates/replica/src/batches/tests.rs`, and `tests/regression/run F302`: 16 blocks before, 1 after.

**Cost.** A copied cancel comes again with its own batch, as a repeat that pays nothing. In a crowd of cancels, the fifth in a chain of cancels of cancels can lose.

**Limit.** Worked out, and not run: where blocks are under about 3 million units, a batch that is full of a stranger's transactions, each with several cancels, may not fit. It alone then waits, for up to 16 blocks.
A batch of calls to locked contracts also holds up its author's later ones.

**Since then** a node refuses the fifth cancel of a chain, and the wait in small blocks is listed among the limits. See [What an acknowledgement promises](../what-an-acknowledgement-promises.md).
