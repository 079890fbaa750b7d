# The rate among 60 producers

## The question

The aim is 250,000 transfers a second on 60 producers of 2 cores. Nothing has been done for it yet. Spreading, flow control, the log and the archive all changed
for other reasons, so this measures what they did to the rate, and where the time goes before anyone tunes it.

## The roofline

Two cores give 8 µs for each transfer at 250,000 a second, and 17 at 120,000. A signature costs 2.1 µs with the best library in large groups, and everything else
could cost about 0.3. A transfer of 170 bytes makes 250,000 a second 340 Mbit/s each way, which ordinary links cannot carry.

## Method

60 virtual machines of 2 cores with AVX-512 IFMA, at three sites with round trips of 40, 60 and 90 ms, no cap or loss, packets of 60 kB, CUBIC, and
`ordinary_units` at 24,000,000. No node was an archive, and no payout ran. Four load machines each sent a quarter (`--part`) to 15 producers, 50 to a request. The machines' tunnels
take some of their cores, and machines differ by up to a factor of two.

## 50,000 a second: this release is worse

Runs of 30 s over 400,000 accounts, in turn, each from new homes. A figure is the highest of the four parts. There was no violation.

| | Release 0.1.0 | `ceb9e9b` |
| --- | --- | --- |
| p50, ms | 2,198; 2,164; 2,228 | 2,458; 2,527; 2,645 |
| p99, ms | 3,319; 3,330; 3,484 | **3,948; 3,944; 4,256** |
| refused as full, and sent again | 0; 0; 0 | 3,932; 1,105; 6,742 |
| cores of the four parts' median producers | 0.74 to 0.93 | 0.93 to 1.03 |

One producer's processor seconds over the second pair, funding included:

| Threads | Release 0.1.0 | `ceb9e9b` |
| --- | --- | --- |
| signatures | 18.7 | 16.5 |
| execution | 9.5 | 9.7 |
| the bulk lanes | 6.1 | 6.2 |
| joining pieces | | 2.4 |
| the replica's own | 1.9 | 3.5 |
| the votes' lane | 1.8 | 3.0 |
| the log | 2.5 | 2.4 |
| the API and the inbox | 3.6 | 2.4 |
| checkpoints and pruning | 1.1 | 1.6 |
| all | 46.6 | 49.1 |

That is about 25 µs for each of 1.9 million transfers in both, ten times the roofline. Execution took the same processor time, but 26.6 s on the clock where it took 20.5, or a second
a block. So it shares two cores with the signatures of the next block's batches, and that is most of the wait above the slot. The growth of the replica's thread and the votes' lane would fit the
receipts of flow control, and pieces were joined though the load was even. Neither was tested by taking it out.

## 120,000 a second: it collapses

One run of 40 s, over 1.6 million accounts, since each part has its own. The parts got 12,000 to 25,000 a second final, 66,000 together, with a p99 of 25 to 69 s, up to 19 s between blocks and up to 2.5 GB in a node.
Every answer was right. Release 0.1.0 was not run at this rate.

Flow control follows what the links drain, and `ordinary_units` let a block hold 550,000 transfers. Nothing bounds a block by what the processors can execute in a slot, so that is the first thing to build.
The default of 5,000,000 stays.

## What to try, in the order of the table

1. Bound a proposal by the producers' measured time to execute.
2. Let execution go ahead of the signature checks for a later block.
3. A flat table of accounts in front of the tree. In a profile on a busy machine, the largest parts of execution were following dirty links and looking rows up.
4. Larger groups of signatures from peers.
