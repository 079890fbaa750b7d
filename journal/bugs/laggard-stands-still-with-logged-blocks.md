# F3123: a producer that has fallen behind stands at one block for minutes

**It is open, and its cause is not known.** It was seen once. Nothing was lost, and the producer answered that it was behind.

**Found by** [the large day on four cores](../large-day-for-0.6.0.md#four-cores), with the node of `833a86a7`.

**How it showed.** The producer's host withheld 57% of its cores. While the list was uploaded it fell about 20 blocks behind, and then stood at block 1,089 for nine minutes, while the chain went on to 1,360.
It logged "not ready: catching up to block" with 60 peers. The four that were asked all had block 1,090.

**What was measured.** Until then it had been loading blocks from its own log to run them, so it had logged blocks ahead of its execution. Its last jobs were two executions and one commit.
After that no job loaded, ran, wrote or committed a block. It held no batches, received about 40 kB a second, and no thread was busy. It logged no warning but the one above.
The two changes of producers came over two minutes later, so they are not the cause.

**It went on by itself.** It had fetched no batch and logged no block for 542 s. Then it fetched four batches, logged four blocks, and ran those up to 1,099. It was restarted 22 s later, and not watched until it had caught up.

**A wrong guess** was that the restart had ended it, and that the blocks had lain in its log all along. The samples of those last 22 s show otherwise.

**Where to look.** Block 1,091 probably lacked those four batches, while 1,090 had run and had no certificate of its own. So the suspects are `sync/fetch.rs` and `sync/pipes.rs`. Reading them did not show a way to stop asking.
