# An even load through 60 producers

Sixty producers of 2 cores are required to hold 160,000 transfers a second on fast links and 20,000 on ordinary ones, for 5 minutes and with a p99 within 3 s.
[The first runs](large-day.md#sixty-producers-on-separate-machines) missed both. This entry says what was tried next. [The second now holds on the newer processors](#ordinary-links), and [the first does not](#fast-links-a-miss).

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

Every machine of the first two sets was a Zen 5 with AVX-512 IFMA. A third set had older processors without it. Within a set, speeds still differed, and the slowest took three to four times as long as the quickest to run a block. Traffic went through tunnels that use the machines' own cores.
Each load machine sent a third of `rate.toml` to the 20 producers of its site, so there were 1.2 million accounts and 60,000 senders. The accounts were mostly opened before the links were slowed.
On ordinary links each socket was given CUBIC and packets of 1,500 bytes, and the load machines had the same loss and jitter. Fast links had BBR and packets of 60 kB.
A figure is one run, and a p99 is that of the worst of the three parts. Every signature was checked, and no run that ended had a violation. No time was left for release 0.3.0, so nothing here is side by side with it.

### Ordinary links

At `ebf7340a`, five minutes at 20,000 a second had a **p99 of 6.4 s**, and 4.3 in the best part. Half of each machine was idle. There were two causes.

**Outcomes.** The bench reads every block's outcomes within the wait. Those of 40,000 transfers are 2.3 MB, which took 1.0 to 1.6 s over one near but lossy connection.
A node now also serves them [in brief](../crates/api/src/brief.rs), at 9 bytes for a transfer that succeeded. The bench still reads all of them before a wait ends, but it knows its transfers by the first 8 bytes of their ids.
So that gain is the reader's, and the chain is no quicker for it.

**Bursts.** Producers 45 to 59 waited about 390 ms for each block's batches, and producers 0 to 19 about 20. Connections to those fifteen sent 3 to 6% of their bytes again, and others at most 0.6%.
An author gives each batch to its peers in the order of their numbers, and CUBIC sends ten packets to each at once. That is 850 kB, or 68 ms of the line, whose queue seems to hold about 50. So the same peers lost their copies in every slot.
A proposal of 400 hashes does the same. The simulator had not shown it.

Linux works out a pace for every connection, but under CUBIC it keeps to that only if the socket has a limit of its own. So the lanes for votes and batches between producers now have a limit that is never reached.
These trials lasted 30 s, over 120,000 accounts and with no payout. All read outcomes in brief. [A patch](../experiments/rate-switches) has the switches.

| TCP paces | From the slot to final, ms | Packets that a producer repeats in a second | p99, ms |
| --- | --- | --- | --- |
| nothing | 502 to 534 | 74 | 3,050 |
| batches | 391 to 412 | 14 | 2,824 |
| **batches and votes** | 335 to 356 | 14 | 2,756 |
| batches, which are sealed every 200 ms in place of 300 | 431 to 454 | 15 | 2,891 |

Smaller batches lost, probably because they make the proposal longer. Letting each author begin with another peer was not tried: a voter needs every author's batches, so that would spread the losses to all of them.
Pacing was not measured by itself at 300 ms blocks.

These are the runs of `rate.toml` at 20,000 a second.

| Build | For | p50, s | The parts' p99, s | The worst 10 s |
| --- | --- | --- | --- | --- |
| `ebf7340a` | 5 minutes | 3.4 | 4.27; 5.15; **6.45** | 7.4 |
| `51fe0557` with both changes, and 16 codegen units | 5 minutes | 1.8 | 2.90; 2.85; **2.93** | 3.6 |
| `06a4ac9a` with `ef2b06e5`, on the third set | 5 minutes | 1.9 | 3.19; **3.28**; 3.25 | 3.8 |

**So it held on Zen 5, and missed by 0.28 s without IFMA.** There a signature took 18 µs, and the slowest 1% spent up to 2.5 s until their slot. Probably the last batches were still being checked when the leader proposed.
One machine also took five times the median to run a block, and its senders are more than 1%. An earlier start on that set was abandoned without a result, since one part was still opening its accounts.

On Zen 5 the margin is thin. The slowest 1% spent 2.2 s until their slot, 0.46 on the block and its votes, and 0.1 to 0.2 on the outcomes. The worst 10 s came after 100 and 200 s, for a reason that was not sought.
The aim of 60,000 a second was not tried. It would fill three fifths of each line, and one connection between distant sites would have to carry 1 Mbit/s.

### Fast links: a miss

**The limit.** At 160,000 a second, two cores have 12.5 µs for a transfer. This is the mean of six producers' profiles at `ebf7340a`, with 160,000 offered and about 140,000 final.

| Work | Share of the two cores | µs a transfer | Least |
| --- | --- | --- | --- |
| signatures in batches | 30% | 4.3 | 2.7 to 3.2 with this library, on a quiet core |
| execution | 14% | 2.0 | 0.15 |
| the tunnel, with its kernel threads | 13% | 1.8 | nothing of the node's |
| the links: TLS, decoding, ids and pieces | 12% | 1.7 | |
| history, the index, the log and checkpoints | 10% | 1.4 | |
| clients, their signatures and the inbox | 6% | 0.8 | |
| the replica and the votes | 5% | 0.7 | |
| the rest of the kernel | 3% | 0.4 | |
| idle | 7% | | |

That is 13.2 µs, of which the node's own threads take 11. These shares include the 7% that the hosts withheld. Outside the signatures' library no function has over 1.5%.
So the median machine would be full at about 150,000. But finality needs the 41st quickest, and a sender needs the machine that it uses. A sixtieth of the senders are more than 1%, so the p99 follows the slowest machines.
Those were full at 120,000. They then fetch second copies of batches that wait in their own queues, which triples their links' share.

The wait also needs room. A block of 320,000 transfers takes the 41st machine 0.7 s, and the slot and the votes leave about 0.6. Holding 160,000 within 3 s would take about a third off every transfer, or machines whose traffic costs them nothing.

| Offered | For | Build | Final a second | p99, s |
| --- | --- | --- | --- | --- |
| 120,000 | 50 s | `ebf7340a` | all | 4.2. It was 2.8 to 3.2 in each 10 s after the first 20, which have the payout |
| 160,000 | 50 s | `ebf7340a` | 131,000 | 36 |
| 130,000 | 50 s | with the first three options below, each on half of the machines | all | 11 |
| 160,000 | 70 s | with all of the options | 122,000 | 51 |

The first three options were compared within one run, by the medians of 30 machines with each and 30 without. Two halves that differed in nothing were 0.002 idle cores and 27 ms apart.

| Option | Idle cores: without; with | Running a block, ms: without; with |
| --- | --- | --- |
| huge pages from the start | 0.21; 0.28 | 620; 528 |
| groups of 32,768 signatures, in which more keys repeat | 0.22; 0.26 | 591; 578 |
| the checks at niceness 3 | 0.22; 0.29 | 595; 528 |
| a least window of three times the size | only on all machines at once | |
| 400 ms before asking for a proposal's batches, in the run at 160,000 | 0.15; 0.12 | 658; 662 |

Each of the first three gains 2 to 4% of a machine. But together, and with the larger window, they carried less than the plain build had on the first set of machines, so none was kept.
Clearing huge pages took 9% of one producer's time while it grew, and large groups gain only where few keys sign.
On one machine, building the signatures' library for the native processor or with far more inlining gained nothing beyond the noise.

**Without IFMA the rate is far lower.** On the third set, 100,000 were offered for two minutes, and the producers took about 50,000 a second. Signatures had 0.72 cores, or about 14 µs each.
That run was stopped, so it has no p99 and its balances were not checked. The five minutes at 160,000 were not run, there or elsewhere.

The build of that set had a memory of checked signatures, which the others lacked. It rests while no copies come, and neither its cost nor that saving was measured.

Not tried, by the size of what each might gain: checking fewer signatures on each producer, which [was taken out](signatures.md#why-it-was-taken-out); running batches before they are ordered, which would take execution out of the wait;
senders who leave a slow node; and a table of addresses that outlasts a batch, which would shorten what the tunnels carry by up to a third.
