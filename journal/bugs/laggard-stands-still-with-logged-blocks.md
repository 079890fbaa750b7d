# F3123: a producer that has fallen behind stops running blocks, until it is restarted

**It is open, and its cause is not known.** It was seen once. Nothing was lost, and the producer answered that it was behind.

**Found by** [the large day on four cores](../large-day-for-0.6.0.md#four-cores), with the node of `833a86a7`.

**How it showed.** The producer's host withheld 57% of its cores. While the list was uploaded it fell about 20 blocks behind, and then stood at block 1,089 for nine minutes, while the chain went on to 1,360.
It logged "not ready: catching up to block" with 60 peers. The four that were asked all had block 1,090.

**What was measured.** Until then it had been loading blocks from its own log to run them, so it had logged blocks ahead of its execution. Its last jobs were two executions and one commit.
After that no job loaded, ran, wrote or committed a block. It held no batches, received about 40 kB a second, and no thread was busy. It logged no warning but the one above.
The two changes of producers came over two minutes later, so they are not the cause.

**A restart ended it.** The node started at block 1,099, from its own log, and went on at 0.4 blocks a second. It was not watched until it had caught up.

**Where to look.** The blocks were on its disk, so the suspect is the choice of work in `chain/execute.rs`, and not the fetching. Reading that did not show a way to stand still.
