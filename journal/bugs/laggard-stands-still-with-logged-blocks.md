# F3123 and F3287: a producer asks for a lost proposal for ever

**Found by** [the large day on four cores](../large-day-for-0.6.0.md#four-cores), where it was not traced, and then by a model-run test of 0.6.0.

**How it showed.** On the large day a producer fell about 20 blocks behind during a list's upload, and then stood at block 1,089 for nine minutes, with 60 peers that had the next block.
It received about 40 kB a second, and no thread was busy. In the end it fetched four batches and went on by itself.

The test had 13 producers, one of them 130 ms away, which had once fetched large batches. It missed two batches of a proposal whose leader then died, and stood still for as long as it was watched.

**Cause.** The proposal that lost stayed wanted, and its stripes got empty replies. Only the requests beside the stripes counted failures, and none of those is sent while a large batch is thought to be on its way.
So each empty reply was followed by the same request to the next peer, and the block that won never had room in the pipes. That fits all that was measured on the large day, but that run was not repeated.

**A wrong guess** was that the blocks had lain in the producer's log, and that a restart had ended it.

**Fix.** An empty stripe counts as a failure, so a block gets no more stripes after two. Certified blocks are also asked for first.

**Test.** [`limits/lost_proposal_starves_fetching`](../../tests/regression/cases/limits/lost_proposal_starves_fetching.py), and `lost_proposals.rs` in `crates/sim/tests/backlogs`. Without the fix the simulated producer stood still in three tries of six.
