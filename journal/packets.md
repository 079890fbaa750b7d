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
