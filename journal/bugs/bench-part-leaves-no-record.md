# F3120: a part of the bench exits without its record if the nodes stay full

**Found by** [the second run of the large day with streamed blocks](../large-day-with-streaming.md#a-second-run), in which two of three reading parts left no record.

**Cause.** A part announces its end with a transaction. It sent that through a client that gives up after 30 s, and the error ended the process. The first part sent the end of the load in the same way.

**Fix.** Both go the way of the operator's other transactions in the load, which are never given up.

**Test.** `a_part_announces_its_end_even_if_that_takes_longer_than_a_client_would_try` in `crates/cli/tests/bench.rs` stops the node for 36 s. It failed without the fix.
