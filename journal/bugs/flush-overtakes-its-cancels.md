# F411: a flush overtakes its cancels

**Found** by reading, while fixing [F346](cancel-dies-with-its-author.md).

**How it could show.** Among 16 or more producers, a leader that has just returned takes a flush for complete while the cancels before it await their check, and proposes a target without them. Eleven halts of real nodes did not show it.

**Cause.** With so many, batches are checked beside the link, which reads on. Only batches kept their order.

**Fix.** The end of a flush takes its place in that order. A leader that returns may therefore wait for those checks.

**Test.** `a_flush_does_not_overtake_a_batch_that_awaits_word` in `crates/node/src/runtime/vouching.rs`, which went with [the shared checks](../../experiments/shared-checks/README.md).
