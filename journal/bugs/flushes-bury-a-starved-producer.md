# F2081: flushes bury a starved producer

**Found by** the case of [F303](long-halt-strands-cancels.md) on a busy machine. It was known for a while as a stall that nobody had traced.

**How it showed.** Ten of twenty producers returned to 20,000 tiny batches of cancels. After 200 s neither a payment nor its cancel had ended.

**Cause.** A returning producer asks each other for a flush at every heartbeat until it has read the answer. That answer comes behind all the batches, each in a message of its own, and each request had them all
sent again. So a slow reader got more to read: 44,000 messages from one peer in 10 s, for 1,000 batches. Repairs sent each batch singly too.

**Fix.** Flushes and repairs send bundles. After a flush, the next request of that peer is ignored for 1 ms more for each batch, and at most 2 s more.

**Cost.** After a second gap, a flush of thousands of batches may come 2 s later. It is awaited for 10 s.

**Test.** `a_producer_that_is_slow_to_read_a_flush_is_not_buried_in_further_ones` in `crates/sim/tests/cluster/halts.rs`.
