# F3110: a slow voter makes the others refuse senders

**Found by** [timing against 0.5.0](../timed-against-0.5.0.md). No release has it.

**How it showed.** Finality needed a producer with a quarter of its time. The others refused 160,000 to 280,000 of their senders' tries in 30 s, at a load that all could carry.

**Cause.** Each batch waited 50 ms for a larger group of signatures, and its link read nothing meanwhile. With slow checks on top, the link fell behind its author, whose window then closed.

**Fix.** [A busy link's batch does not wait](../a-busy-link-does-not-gather.md).

**Test.** `batches_that_are_queued_on_a_link_do_not_each_wait_for_a_group` in `crates/node/src/runtime/driver.rs`, and `scenarios/quick slow-voter`.
