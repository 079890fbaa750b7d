# F85: a node with a fast clock refused transactions that had not expired

**Found by** an independent, model-run test of consensus, storage, catching up and followers.

**How it showed.** A producer whose clock was an hour fast answered "its time is up" to a transfer with ten minutes left.

**Cause.** Admission compared the expiry with the node's own clock. A follower had the same fault.

**Fix.** The whole replica runs on the time that the producers keep, and not only consensus. A follower is told that time by its upstream, and
never takes a later one. A first try compared the expiry with the last block's time, and so had a node that was cut off take what had expired.

**Test.** `a_node_with_a_fast_clock_takes_a_transaction_that_has_not_expired` in `sim/tests/cluster/health.rs` fails without that. The script passes.

**Cost.** None that was seen.
