# F149: a block that only one node knows as confirmed

**Found by** an independent, model-run test of clients' records under faults.

**How it showed.** One producer had all the votes to confirm a block, and was cut off before its own left. 21 s later the others answered `at=confirmed&max_age_ms=0` without its payment.

**Cause.** The fix of F75 took it that a majority knows of every confirmed block. A majority has only voted for it.

**Fix.** A pulse counts the sender's last vote to confirm, and a node counts its own.

**Test.** `nobody_is_current_while_a_block_may_be_confirmed_at_one_producer_alone` in `crates/sim/tests/cluster/freshness.rs`, and `tests/regression/run F149`.

**Cost.** If blocks stop between a block's two rounds of votes, nodes that still hear a majority are stale until the next block.
