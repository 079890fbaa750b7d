# F3124 and F3286: the upload of a large list parks ordinary calls

**Found by** [the large day on four cores](../large-day-for-0.6.0.md#four-cores), where it was not traced, and then by a model-run test of 0.6.0.

**How it showed.** On the large day a list of 12 million began its upload in the surge, and the p99 rose from 2.8 to 14 s. In the test, a list of 2 million rows parked 77,000 votes, which waited up to 22 s.

**Cause.** The client sent 20,000 chunks at once, and one block took them all. Handling them used up the effort for new calls, so votes were parked too, and their queue [never drained](line-of-votes-never-drains.md).

**Fix.** The client keeps about four slots' worth of chunks in flight, by how long the last ones took. For other clients, a node holds at most an eighth of a block of one sender's large and dear calls. See [brakes that outlast their reason](../brakes.md#uploads).

**Test.** [`limits/list_upload_fills_one_block`](../../tests/regression/cases/limits/list_upload_fills_one_block.py), `an_upload_gets_an_eighth_of_each_block_and_turns_no_other_sender_away` in the simulator, and the test in `crates/treasury/src/pace.rs`.
