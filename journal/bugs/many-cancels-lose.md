# F169: many cancels lose to their targets

**Found by** an independent, model-run test of clients' records under faults.

**How it showed.** When thousands of transactions were cancelled at once, in a halt or under overload, accepted cancels lost to targets that the same leader held.

**Cause.** A cancel weighs five times its target, urgent batches have an eighth of a block, and a leader never held a target back. Cancels past a quarter of a block became ordinary.

**Rejected.** Leaving a batch out while a cancel for it does not fit lets one cheap cancel delay all its senders. Giving cancels the whole block lets a stranger starve the rest.

**Fix.** A block that holds a batch holds the cancels of its transactions too. A cancel is never made ordinary: a node takes a bounded amount, and refuses more.

The first fix took whole batches of cancels along, and left cancels among the urgent transactions. That caused [F300](follower-cancel-is-dropped.md), [F301](top-ups-hold-back-cancels.md) and
[F302](cancels-hold-up-a-batch.md), and left [F303](long-halt-strands-cancels.md). Now cancels are a kind of their own, which only admission bounds, and a leader copies the single cancels that its block needs.

**Tests.** `every_cancel_that_a_node_takes_in_a_halt_wins_though_they_fill_several_blocks` in `crates/sim/tests/cluster/admission/floods.rs`,
`a_batch_takes_its_cancels_along_and_costs_no_other_author_its_share` in `crates/replica/src/batches/tests.rs`, and `tests/regression/run F169`.

**Cost.** While it holds any cancel, a leader looks up each transaction that it proposes. See F301 and F302 for the rest.
