# An even load through 60 producers

Sixty producers of 2 cores are required to hold 160,000 transfers a second on fast links and 20,000 on ordinary ones, for 5 minutes and with a p99 within 3 s.
[The first runs](large-day.md#sixty-producers-on-separate-machines) missed both. This entry says what was tried next.

## A leader that emptied its block

On ordinary links the p99 was 4.0 s with idle processors, and the slowest 1% spent 744 ms on spreading. That suggested that some of them had missed a whole block.

Reading the code showed a way. A leader whose own receipts are late takes the voters' signature checks to be behind, and leaves out every other author's batch that has come since the last block.
Late meant 240 ms more than its quickest flight ever. That rule was made for slots of 500 ms, where such a delay loses the round. In a slot of 2 s it is harmless, and the almost empty block costs every sender 2 s.
The next block is then twice as heavy. No record of the first runs shows that this is what happened in them.

These ran in the simulator with four producers. In the first column, round trips grow by 280 ms under a light load, at 2 s slots.
In the second, the producers are offered two and a half times the signatures that they can check, at 500 ms slots, where a gap of 1,000 ms is a lost round.

| A late leader leaves out | p99, ms | The longest gap between blocks, ms |
| --- | --- | --- |
| all new batches, as before | 4,370 | 830 in 10 seeds |
| those that came within the time by which it is late | 2,880 | 1,010 in 4 seeds |
| within twice; three times that | 2,880; 2,940 | 1,050; 1,100 in 4 seeds |
| [within that and the time that its own queue has been held up](../experiments/holding-back-by-age) | 2,880 | 1,310 in 10 seeds |
| **all new batches, but only if a flight takes over a third of a slot** | 2,880 | as before, since the rule is the same at that slot |

**A wrong guess** was that the voters lack only what came during the delay. Under overload those rules made them fetch up to 249 batches in a run, where the old one made them fetch at most 28.
The fourth rule passed the four seeds of the test, and only the fifth seed showed that it was no better.

The same overload at 2 s slots ran with five seeds. The old rule confirmed 15,800 to 18,900 a second with gaps of up to 2,140 ms, and the new one 18,600 to 19,100 with gaps of up to 2,340.

## Sixty in the simulator

`crates/sim/examples/even.rs` sends an even load through 60 producers at three sites. At 20,000 a second on ordinary links, blocks were final 340 ms after their slot began, even with the old rule.
So it does not show the miss. Its lost packets always cost one round trip, whereas TCP takes longer to notice that the last packet of a batch is lost.

At 160,000 it needed more than 3.5 GB, so it ran an eighth of the calls with the batches' and windows' sizes cut to a tenth. With 8 µs to take in a transfer and 1.3 to execute it, five blocks in a row were final after 650 to 680 ms.
A least window of four times the size cut the first block's batches from 1,051 to 696, and changed nothing afterwards. So it was not kept.

## One producer's profile

One of four producers on a busy Zen 5 was offered 100,000 a second, a quarter of them through itself. It was no archive, as the manual advises, whereas those of the first runs were.
Signatures took 46% of its time, clients' requests and the inbox 20%, execution 13%, the bulk lanes 6%, the replica 5%, the index 4% and history 2%. Among 60, history is cut into more pieces and admission is a far smaller part.
Signatures are already checked in groups of up to 4,096, [beyond which they get no cheaper](signatures.md#groups-across-links). Nothing was changed in the checks, the index or the packing of history.

## On separate machines

The question is whether both rates hold on producers that are no archives, beside release 0.3.0 on the same machines, and what gives way if they do not.
One machine has too few cores for 60 producers at these rates, and the simulator's TCP is too kind.
The smallest cluster that can say has the 60 producers, and one load machine of 8 cores at each of the three sites.

That run has not been made, so **neither rate is known to hold**.
