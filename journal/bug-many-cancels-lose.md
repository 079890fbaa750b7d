# F169: many cancels lose to their targets

**Found by** an independent, model-run test of clients' records under faults.

**How it showed.** When thousands of transactions were cancelled at once, in a halt or under overload, accepted cancels lost to targets that the same leader held.

**Cause.** A cancel weighs five times its target, urgent batches have an eighth of a block, and a leader never held a target back. Cancels past a quarter of a block became ordinary.

**Rejected.** Leaving a batch out while a cancel for it does not fit lets one cheap cancel delay all its senders. Giving cancels the whole block lets a stranger starve the rest.

**Fix.** A batch takes the batches that cancel its transactions along, in its author's turns, and waits only if they do not fit. Cancels are sealed apart, so that no top-up passes its call that way.
A cancel is never made ordinary: a node takes up to two blocks of them, which all leaders can hold, and refuses more.

**Tests.** `every_cancel_that_a_node_takes_in_a_halt_wins_though_they_fill_several_blocks` in `crates/sim/tests/cluster/admission/floods.rs`,
`a_batch_takes_its_cancels_along_and_costs_no_other_author_its_share` in `crates/replica/src/batches/tests.rs`, and `known-bugs/run F169`.

**Cost.** While it holds any cancel, a leader looks up each transaction that it proposes. A batch can wait some blocks for its cancels, and a top-up behind up to two blocks of them.

**Limit.** Worked out, and not run: each node is promised a quarter of a block of cancels, so more than twelve that all take that much at once have more than leaders hold.
