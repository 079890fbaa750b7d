# Spreading batches on thin links

## The problem

An author sent each batch to all 59 peers, so 2,000 transactions a second through one producer asked 162 Mbit/s of a line that has 100. Blocks then passed its late batches over, and it
sent those again behind the copies that were still queued. Every earlier figure had fast links and an even load, and the simulator had no bandwidth, so nothing had shown it.

## Two designs

Both ran in `crates/sim/tests/links.rs`: virtual time, 2 s blocks, 0.5% loss and round trips of 60 ms. Each figure is one deterministic run. `experiments/handing-over` has the second.

| All load through one producer | Coded pieces | Handing over |
| --- | --- | --- |
| 60 producers on 100 Mbit/s, 2,000 a second: p99 | 2,210 ms | 2,290 ms |
| the same, and 19 are silently cut off | **2,370 ms** | 5,940 ms |
| 10 on 15 Mbit/s, one of them on 1 Mbit/s | **3,690 ms** | 5,360 ms |
| 10 on 15 Mbit/s, 1,000 a second beside an import | 2,390 ms | 2,690 ms |
| 10 on 15 Mbit/s, offered 8,000 a second: final | 5,560 a second | **all 8,000** |

Handing over carries more, since everyone receives one copy and not two. But a transaction waits for the producer that it was given to, and for two blocks if that one is dead. The job is the slowest 1%
whichever machine fails, and pieces already carry nine times its rate. A relay at each site was not built: in a model of the network it was slowed by CUBIC, and it has the same dead relay.

**Half of the pieces, not a third.** The model used 20 of 60, which is three copies. With three sites, 39 of a receiver's 59 paths are no longer than the direct one, so waiting for 30 costs little, and 19
silent relays leave 40. The count follows the relays that are heard, down to a third of the producers.

**No signature and no root.** A piece carries only its Merkle path, of 16-byte hashes. The receiver works out the root and joins pieces that agree, so an altered one falls into a set of its own. Pieces
from a third of the producers prove the author, as one direct link did.

**Only a few authors code.** A batch in pieces is 3,500 messages, so 60 authors would drown. An author codes when whole copies would have it send four times what it receives, which at most 15 can.

## Flow control

| Option | Why not, or why |
| --- | --- |
| the sockets' backlog | the kernel hides part of it on each of 59 connections, and it sees neither the relays nor the receivers' checks |
| a rate in the settings | no default is safe |
| statuses that say how far each author is held | they come every 500 ms, which is slower than a queue builds |
| **receipts, and a window of what landed in the quickest flight's time and 120 ms** | one small message for each large batch and peer. The same code paces a follower |

The queue settles where it was put, at 120 ms, because the window grows whenever flights are quicker than that and shrinks whenever they are slower. A flight lands at two thirds of its receipts, so a thin
producer slows nobody. Its own link sheds what is 3 s old.

A refusal used to say "retry in a slot", and closed the node to all requests for as long. With 0.4 s in the outbox the links would then stand idle, so a refusal for the links says 100 ms.

An import first shared the whole window, and through a follower small transactions then waited in three full queues: 3,080 ms at p99. Large transactions now stop at three quarters of it, in smaller flights: 2,810 ms,
and 2,390 in place of 2,490 through a producer.

## A follower's link

One connection under CUBIC and 0.5% loss carries 2 to 3 Mbit/s, against a load of 2.75, and that is so in both directions. Sending up through the spares too would have needed no new connection, but it does nothing for the
way down, reorders a sender's transactions, and a spare may be deep in the tree. So a busy lane widens to more connections: 12 at first, and 24 once one was seen to carry only 1 Mbit/s over 90 ms. Both ends deal segments in the same order, which needs no sequence numbers and no buffer. The
price is that the slowest connection paces the rest. Opening them only when needed keeps a link to a spare at three.

## On separate machines

[runs-of-later-releases.md](runs-of-later-releases.md#through-one-node-on-ordinary-links) has the figures.

**The wrong guess was that the line would be the limit of a dividend day.** The first run through one producer had a p99 of 16 s with every block on time and that producer sending under 1 MB/s. Its processor was full.
These machines pass every packet through a tunnel, which took 0.55 of their 2 cores at 2,000 lone requests a second, before any crowd. Syncs of six transactions each kept admission waiting on the disk three quarters of the time. When
5,000 calls a second came on top, requests piled up until the node answered nothing for 14 s, and the senders moved and sent everything again.

Admission now rests for twice the time of a shared sync, up to 10 ms, and an author seals pieces at 48 kB where it did at 11. Those two came together with a cheaper path for requests, and the next run was through a faster machine. It had a
p99 of 2.7 s and no refusal, and their shares in that are not known. On the slowest machine, which ran blocks five times slower than the others, even the plain load had a p99 of 8 to 10 s before these changes. That was not run again.

Loading 400,000 members took 135 s and then 75 s as the chunks grew, but went no faster on loopback: blocks counted too much effort for them. Once a leader could run more calls than that count, it took under 37 s.

One overload run reported wrong balances: nodes showed more than the bench's book. That bench both sent acknowledged transactions again and gave up whatever was refused, so it would strike off a repeat that had been taken the first time.
With repeats and fallbacks off, the same run had none.

The whole dividend day through one producer, at `e57b29a`, in one run of 28 minutes with no leader killed: p50 1,471 ms, **p99 2,501**, longest 2,987, and **2,920** in the worst 10 s, which came just after the landing. Of 3.4 million lone transactions none was refused, the payout took 800 blocks, the longest gap between blocks was 2,194 ms, and there was no violation. That producer took 0.49 cores and 739 MB, and sent 797 kB/s where two others sent 778.

## Through one follower

The first 130 s of the day, on the same build, had a p99 of 21,666 ms, from the crowd of 50,000 waiting calls on, with 10,800 refusals and every block on time. The follower's processor was a suspect, and innocent: with
9 producers and a follower on separate machines it took 1.2 of 2 cores. The crowd's 10 MB had become 30, over a link that carried 1.7 MB/s. Each call went up to be forwarded and again to be kept, outside the window, and a late
answer sent it to a spare too. [The first request for a keeper now forwards it](second-holders.md#through-a-follower).

| Build, each in one run | Producers | p99; worst 10 s, ms | The slowest 1% were |
| --- | --- | --- | --- |
| `cc1dc0b` | 9 | 3,128 | the crowd |
| each call goes up once | 9 | 4,772 | still the crowd. It now came at full speed, and 8 connections between producers shed frames. So those widen too |
| `14f0b6d`, with the tuned tree | 60 | 3,005; 4,392 | the first blocks, in which 499 computations start |
| `8d2d24d`, on machines whose first packets to a peer were slow | 60 | 3,176; 4,586 | the same: 765 ms in consensus, 750 in announcing and 1,382 until the follower said so |
| **`c0e4e47`, in which [followers run proposals](followers.md#running-a-block-before-it-is-confirmed)** | 60 | **2,479; 2,855** | no longer the start: 269 ms in consensus, 96 in announcing and 91 until the follower said so |

The last row is one run on fresh machines. Consensus in its slowest 1% is quicker too, which followers cannot have caused: that build had other changes as well. So the followers' share of the gain is not known.

On one busy machine, `THROUGH=follower scenarios/ordinary-links` with 12 producers ran 90 s of a day with 40,000 members and the whole crowd: p99 2,282 ms, and 2,440 in the worst 10 s. Before followers ran proposals
or limited their waiting calls, a like run had a p99 of 5,753.

Widening every busy link between 60 producers was a mistake, since the extra packets cost processor time and those links were not the limit. They now widen only when frames wait.

## A node that is late

Admission followed the links, so a producer with a full processor took everything, and its requests queued. A node now measures how long a request would wait for its threads and checks, and refuses a share that grows from none at
200 ms to all at 800. One producer shared its 2 cores with two busy loops, and got lone transfers that were not sent again, in one run each:

| Offered a second | Final a second | p99, ms |
| --- | --- | --- |
| 6,000, before | 2,510, with none refused | 27,908 |
| 6,000 | 2,888 | 3,098 |
| 12,000 | 2,634 | 3,717 |

## An even load among 60

Flow control was made for one busy author, and cost the even load both refusals and processor time. The window was only what had just landed, so it forgot its size between a producer's batches, and every batch drew 59 receipts.
Now it shrinks only when a flight is slow, a sample of 15 answers at once for the rest, and a busy author of whole batches seals 7 times in a slot where it did 20. In the simulator, on ordinary links, with transfers of 170 bytes:

| Offered a second | Refused before | Refused now | p99 now, ms |
| --- | --- | --- | --- |
| 39,000 | 3.9% | none | 2,290 |
| 55,000 | 8.1% | none | 2,910 |
| 90,000, which is more than the lines carry | | 18% | 5,000 |

The three came together, so their shares are not known. A leader also waits up to 40 ms for a batch whose first piece it has, which took the simulator's p99 through one producer from 2,360 to 2,260 ms.

## Three figures that miss

- **Spread over all, 2,508 ms against 2,430.** Release 0.1.0 had 2,509 on the same machines. The aim was taken with 60 kB packets.
- **19 producers cut off, 3,631 ms in the worst 10 s against 3,500.** In the slowest 1%, 876 ms were the sender's fetching of outcomes from its next node.
- **Others' p99 beside an import, 4,187 ms against 3,000.** It was 9,803 while the client's small requests shared connections with the import's. Of what is left, 1,097 ms are the entry node's announcing, with its processor full. That run was not profiled, so a like one was:
  12 producers on one busy machine, with the entry node on two cores. `perf` gave it 0.63 cores for ordinary load, of which the API's two pools took 0.36, signatures 0.11 and the replica 0.09.
  Over the 26 s of setting up and loading, only execution grew, from nothing to 0.34. Others' worst 10 s had a p99 of 3,220 ms. So taking the import costs little. Running it is what competes with the API, whose
  threads have the lower priority, and the separate machines are slower and give up to a core to their tunnels. Raising the priority of the streams was not tried.
