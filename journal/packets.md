# The packets of a surge

## The problem

On [the large day](large-day-on-rules-6.md) sending, the kernel and the tunnels took 45% of a producer's cores, at only 20 to 24 Mbit/s.
A producer received 5,400 packets a second for 2 MB of messages, which would fill 1,400. Before the payout it received 1,650, and on an idle chain 690.
The kernel's and the tunnel's time grew by about 50 µs for each packet in either direction.

## The method

The trial's records count no packets by kind, and the simulator has no TCP. So [`mesh`](../experiments/packets) runs 20 real producers, whose packets pass through a program that counts them by lane.
Round trips are 60 ms, with 0.5% loss, CUBIC and packets of 1,500 bytes. Each producer takes 167 transfers a second, as each of 60 does in the surge, and one in four is in a batch's sample, as among 60.
So a link carries what one of the 59 would. The figures are packets on one link, one way, in a slot of 2 s. Each is one run of the optimised build for tests, and no run had a wrong answer.

## Where they went

| | Before | Now | Least |
| --- | ---: | ---: | ---: |
| batches, 45 kB | 34.6 | 34.6 | 31 |
| TCP's acknowledgements of those | 27.2 | 13.6 | 5, one for each batch |
| votes, heartbeats and receipts | 10.3 | 8.6 | 3, for the votes |
| TCP's acknowledgements of those | 8.7 | 6.1 | 1 |
| the idle lane's heartbeat, and its acknowledgement | 2 | 2 | 1 |
| **all** | **82.8** | **64.8** | **41** |
| the p50; the p99 of the wait, ms | 1,329; 2,310 | 1,360; 2,355 | |

**The guess was that the producers seal too often, and it was wrong.** Nearly half of the packets were TCP's own, four for every five that carried data.
After a silence longer than its time-out, Linux acknowledges each of the next 16 packets by itself, to help a sender that starts slowly. Between producers everything comes after such a silence.

## Each change by itself

Three networks shared eight cores for these. Their packets therefore came in larger clumps, which hides some acknowledgements, and their waits are a second too long.

| Change | Packets | Wake-ups a second of the threads for batches; for votes | p99, ms |
| --- | ---: | --- | ---: |
| none | 77.2 | 106; 90 | 3,230 |
| asking for delayed acknowledgements after each read and write | 70.1 | 115; 87 | 3,122 |
| that, and reading batches every 12 ms between slots | 67.4 | 67; 83 | 3,171 |
| receipts that can wait leave with a heartbeat | 75.7, and 3.3 fewer on the votes' lane | 112; 76 | 3,571 |
| seals up to 500 ms apart in place of 300, **not kept** | 76.1 | 95; 89 | 4,631 |
| all of these with rounds of 25 ms, and hardly any lane widened | 64.5 | 67; 68 | 3,600 |

Fewer seals save almost nothing, since a batch fills all but its last packet. A larger batch also takes more round trips of a small congestion window.

A widened lane took 2.2 packets for each packet's worth of bytes, and a plain one 1.7. In the trial's surge most lanes were widened, since both directions were added up and a second could hold a burst.
A lane between producers now widens only if one direction carries 80 kB a second for 2 s.

Two more changes saved nothing, and are in [the experiments](../experiments/packets): handing all of a peer's messages to its writer at once, and sending pulses only with heartbeats.
They were made to explain 3.7 more packets on the votes' lane. Those came from a build without the switch for the sample, in which each of 20 producers acknowledged every batch at once.

## Among 60

The simulator's `even 15000 100 50 8000 6` has the surge's bytes. These are the packets that one producer receives in a slot, as if no two messages shared one:

| batches | votes and other consensus | statuses; pulses | receipts | forewords; parts | the proposal |
| ---: | ---: | --- | ---: | --- | ---: |
| 2,932 | 192 | 236; 236 | 218 | 9; 3 | 1 |

So the bytes of the transactions are most of what is left. Batches would be shorter with a table of addresses that outlasts a batch, which was not tried.

A rehearsal on 60 machines, at `5d5df0dd`, had the changes above and others to clients and execution. It carried 10,000 a second with **3,500 to 3,800 packets a second** each way, where the trial had needed 5,400 for 6,700.
The kernel and the tunnels fell from 32% of the cores to 25%. How much of that is due to the clients was not measured.

## The proposal

A block of the surge names 360 batches, and up to 40 steps. That is 12 packets, on a lane whose congestion window is about four, since it carries little but votes and never grows back after a loss.
In that rehearsal a proposal took 87 ms when calm and 133 to 158 in the surge, where one trip is 20 to 45.

| Option | Outcome |
| --- | --- |
| Name batches by the first bytes of their hashes | Not built. A voter that lacks one could not ask for it without first asking for the whole proposal, and it is likeliest to lack one when an author has died |
| Leave out the steps, which each voter works out anyway | Not built. The slowest voters have not, and would pay a round trip more |
| **Send the steps and the hashes with each part, before the slot, and leave them out of the proposal** | Kept. It rests only on the order of one connection. The proposal has the block's hash, so a receiver that puts together anything else asks for the whole |

In the simulator the proposal fell from 9 packets to 1. Where the last part comes before the last two seals, two or three packets remain (reasoned). **Its gain in time has not been measured:** among 20 real producers a proposal was short anyway.
It does nothing for a block that has no parts, as under a light load or with short slots.

## Coming back together

In the same rehearsal, no block was confirmed for 9 s after 19 producers came back from a cut of 30 s. Each fetched all 17 missed blocks at 85 Mbit/s, while it ran three.
The other 41 sent 50 to 90 Mbit/s in place of 25, and repeated up to four times as many packets. Their voters probably lacked a few batches of each proposal for seconds.

A node now fetches about 3 million units ahead of its execution, and at least three blocks. A producer logs further ahead only near the latest block, or while finality waits for it.
TCP also paces the lane for catching up. In the simulator, a returner that was 15 blocks behind had asked for all 15 within a second, and now asks for at most five. **Neither change has run on separate machines,** and the simulator drops no packet from a full queue.

## What was looked at and left

**A new producer** took 419 s to vote. For 335 s of those it received 10 to 12 MB a second, which is its whole line, and the chunks are already compressed. The rest was the replay of 220 blocks, most of them light.
Under the whole surge that replay would take about 150 s (reasoned), so the target of 450 s would be missed by a little. Only a smaller state can change that.

**Slots of 200 ms** lower the simulator's p99 from 522 ms to 440, and with 19 silent from 662 to 654. But packets cost nothing there. On real machines a round of the fast profile is already longer than its slot, and a third more slots are as many more votes. The fast profile keeps 300 ms.

**One producer's peak** was measured only in the build for tests, on a busy machine with AVX-512 IFMA, once each:

| Cores | Offered a second | Final | Cores used | |
| ---: | ---: | ---: | ---: | --- |
| 2 | 200,000 | 100,000 | 1.9 | µs each: signatures 8.2, execution 3.8, the inbox 3.0, requests 2.4, the rest 2.2 |
| 2 | 550,000 | 117,000 | 1.9 | |
| 5 | 550,000 | 279,000 | 3.5 | every block was full |
| 6 | 500,000 | 164,000 | 2.9 | with blocks of 50 million units, and a p99 of 32 s. The cause was not found |

No function of the inbox or of the requests has over 1.6%. At 3 µs a transfer, the inbox's one thread is full at 330,000 a second. So **400,000 needs it split by sender, and 130,000 on 2 cores was not shown.** Neither was built.
