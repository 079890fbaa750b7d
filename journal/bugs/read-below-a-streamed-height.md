# F124: a read came from below a streamed height

**Found by** an independent, model-run test of the clients and the network.

**How it showed.** Behind a balancer, the Rust client read a balance from before a deposit that its own stream had called final.

**Cause.** Only the headers of replies raised the heights that it demands.

**Fix.** Events raise them too.

**Test.** `a_block_that_a_stream_has_given_is_demanded_of_later_reads` in `crates/cli/tests/nodes/api/freshness.rs`.

**Cost, and what is left.** A read at a node that lags waits for that block.
