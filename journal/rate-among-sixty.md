# The rate among 60 producers

## The question

The aim is 250,000 transfers a second on 60 producers of 2 cores, and first 120,000 for 5 minutes with a p99 within 3 s, a payout running and a leader killed.
**Neither is met.** 120,000 is carried for two to three minutes, and then the network [falls behind](#five-minutes-at-120000-a-miss).

## The roofline

| Limit | At 120,000 a second | Used |
| --- | --- | --- |
| processor | 17 µs a transfer. The least is 2.4, or 1.3 when the checks are shared | 7.3 |
| link | 100 Mbit/s would need 100 bytes a transfer | about 121 bytes, 116 Mbit/s, so ordinary links cannot carry it |
| disk | | 258 bytes, 31 MB/s |
| memory | | 0.8 to 1.1 GB, and 1.5 GB with a backlog |
| a p99 within 3 s | 1 s for spreading, execution, three votes and telling the sender | 0.18 s spreading, 0.27 s execution |

## Method

60 virtual machines of 2 cores with AVX-512 IFMA, at three sites with round trips of 40, 60 and 90 ms, no cap or loss, packets of 60 kB, and `ordinary_units` at 24,000,000. No node was an archive.
Three load machines each sent a third (`--part`, `--start-at`) to the 20 producers of their site, 50 to a request, over about 400,000 accounts in all. A wait is that of the worst part.
The hosts stole 0.1 to 0.2 of a core, and a machine's tunnel took as much again.

## Where it began

At `ceb9e9b`, over 1.6 million accounts, 120,000 offered gave 66,000 final, a p99 of 69 s and 19 s between blocks. Flow control followed what the links drain, and nothing bounded a block by what
the processors could execute. At 50,000 the p99 was 3.9 to 4.3 s, worse than release 0.1.0. A transfer cost 25 µs: signatures 8.7, execution 5, bulk lanes 3.3, the replica's thread 1.8, the votes' lane 1.6, pieces 1.3, the log 1.3, the API 1.3 and checkpoints 0.8.

## The changes

The cluster ran them in groups, so most have no figure of their own.

| Change | Measured |
| --- | --- |
| Leaders propose, and nodes take, what a final quorum can execute in 45% of a slot | In the simulator, at over three times the limit: from nothing confirmed and 16 s between blocks, to 91% of the peak or more with gaps of 540 ms at 500 ms slots. Alone on 60 machines it held the rate to 29,000, since execution took 10 µs |
| Faster [execution](executing-transfers.md), [groups of signatures across links](signatures.md#groups-across-links) that leave execution a core, and packed batches | 80,000 of 120,000, a p99 of 8 s and gaps of 3.2 s. A transfer fell from 170 bytes to about 121 |
| A cheaper [log](block-log.md), ids hashed side by side, and no extra steps after a heavy block | nearly all of 120,000 for 40 s, a p99 of 4.7 s, 10.4 µs |
| [Shared signature checks](signatures.md#sharing-out-the-checks) | 8.4 µs |
| Authors who begin together send whole batches | 7.3 µs while it keeps up: signatures 2.6, execution 1.0, bulk lanes 0.9. A block in every slot from the start |
| Huge pages, on half of the machines | nothing beyond the noise, so not kept |

A queue of jobs named by who waits for them was not built: checks only leave execution a core. A transfer of 100 bytes needs a table of addresses that outlasts a batch, and was not tried.
A batch is still a list of decoded transactions, though an id no longer allocates.

## Against release 0.1.0

In turn, each from new homes, with no violation. Other runs came between the two of the third pair at 50,000.

| | Release 0.1.0 | Now |
| --- | --- | --- |
| 50,000 a second for 30 s: p99, ms | 3,440; 6,392; 7,623 | 2,588; 2,606; 2,497 |
| the median producer's cores; MB | 0.96 to 0.99; 550 | 0.49 to 0.53; 360 to 380 |
| 2,000 a second for 20 s, one to a request, over 60,000 accounts: p99, ms | 2,288; 2,294; 2,291 | 2,276; 2,274; 2,270 |
| the median producer's cores; MB; kB sent a second | 0.156; 138 to 153; 353 | 0.148; 124; 294 |

## 250,000 offered

Two runs of 40 s, whose senders gave up what was refused, got 121,000 and 123,000 a second final. The p99 was 5.5 and 6.2 s, blocks were at most 2.9 s apart, and a node took up to 1.4 GB.

In the first, one part's book disagreed with the chain in 1,182 checks: the chain had transfers that the bench had given up. The likely cause is the bench's. A client may leave a node that has taken a request,
be refused at the next and come back, and the bench looked only at where it ended. With that mended the second run had no violation, which is evidence and no proof.

## Five minutes at 120,000: a miss

Two runs at `fa49b82`, over 500,000 accounts, with a payout to 400,000 and senders who retry. A leader was killed at 97 s in the first and 150 s in the second, and came back 20 s later.
The first made a block in every slot for about 200 s, through the kill, and then fell behind. These are the second's median producer, in each 20 s:

| Seconds | Final blocks | Blocks executed | Execution, on the clock | A transfer's wait for its slot | Capacity, in millions | Cores |
| --- | --- | --- | --- | --- | --- | --- |
| 0 to 120 | 10 | 10 | 250 to 450 ms | 1.1 to 1.5 s | 24 | 0.85 to 0.99 |
| 140 to 160 | 9 | 10 | 610 ms | 2.4 s | 7.0 | 1.05 |
| 200 to 220 | 8 | 15 | 600 ms | 2.8 s | 9.7 | 1.02 |
| 280 to 300 | 8 | 17 | 700 ms | 16 s | 5.1 | 0.97 |

The load needs a capacity of 10.3 million. Blocks went on, but at the end they could hold half of it, and **it did not recover while the load lasted**. The bench was stopped, 30 and 75 s after the load, before it had caught up,
so these runs have no p99 and **their balances were not checked**.

What is seen: once there is a backlog, blocks are full, word of checks comes late, and rounds fail, so that two blocks are executed for each that becomes final. Capacity counts only one.
Execution also takes more processor time for a smaller block, and we do not know why. The suspects are nonces that come out of order, and the payout: in both runs the bench's view of it stalled near the eightieth step. The
runs at 250,000 had neither retries nor a payout.

The payout also got only its assured step in each block, so it would have taken ten minutes.

## What to try

1. Run the five minutes without the payout, and without retries, to tell those apart.
2. Count failed rounds against capacity, and stop executing a block that has been passed over.
3. Keep word of checks ahead of a backlog.
4. Measure without AVX-512 IFMA, and on ordinary links. Neither was done.
