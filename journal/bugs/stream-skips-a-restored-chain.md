# F2550: a resumed event stream skips what a restored chain adds

**Found by** an independent, model-run test.

**Cause.** An event's id was a height. After a restore the chain has other blocks at heights that the client has passed, and the stream waited for the next height.

**Fix.** The id also has the start of the block's hash, and its time. The hash alone would refuse the client only when the chain has that height again, which can take as long as the backup was old.
Time never falls along a chain, so the first new block already shows that the client's block is not on it. Naming the timeline instead would refuse clients whose last block a restart has kept.

**Left.** A bare height, as in `after` or in an id of 0.5.0, cannot be checked.

**Test.** [`api/stream_skips_a_restored_chain`](../../tests/regression/cases/api/stream_skips_a_restored_chain.py).
