# The wait: time-outs that follow the network, and what limits a short slot

Figures from machines are of 60 two-core producers on ordinary links with CUBIC, one run each. The machines' tunnels take up to a
core of a busy producer, at a higher priority than the node. Few of the changes below were timed one by one: [the last section](#what-each-change-gained) says which.

## The roofline

A transaction waits for admission (a check and a sync), for its batch to spread (two trips when coded), for the next slot, and then
for four trips: the proposal and three phases of votes. The three sites are 20, 30 and 45 ms apart one way, and a final quorum
needs all three, so those trips are about 140 ms. `wait_stage_seconds` gives, with 2,000 transactions a second at 200 ms blocks:

| Mean, ms | proposal | batches | execution | vote sync | prepare | confirm | finalize | commit | all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| at the middle site | 24 | 0 | 6 | 5 | 34 | 51 | 41 | 5 | 166 |
| at the far site | 46 | 0 | 3 | 2 | 34 | 42 | 58 | 2 | 187 |

So consensus is within about 40 ms of its trips. Senders saw a p50 of 431 ms and a p99 of 737 through one producer. [The client's legs](client-legs.md) and [fewer packets](fewer-packets.md) continue this entry.

| For a block, at each of 60 producers | Count | Costs, on these machines |
| --- | --- | --- |
| trips in a row | 4, and 2 for the last batch | 140 ms, and the 70 ms by which that batch leads the slot |
| syncs in a row | 4, and 1 for admission | 2 to 7 ms each |
| votes sent, and as many received | 177 of about 170 bytes | about 200 µs of processor time for one out and one in, with the tunnel. A signature check is 50 of them |
| pieces passed on, and as many received | 59 for each batch | the same |
| lone requests, at the producer that takes them | 2,000 a second, and 4,000 in bursts | about 300 µs each, with the tunnel |

## Where the rest went

The guess was loss on single links, and waiting until most hold a batch. The bench now splits each wait, and it was neither. Ordinary load through one producer, at `00e5aeb`, for 30 to 40 s:

| Slot, ms | p50; p99 | Mean of the slowest 1%: admission | slot and spreading | consensus | announcement | status | outcomes | That producer's cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2,000 | 1,357; 2,342 | 23 | 2,033 | 199 | 8 | 8 | **98** | 0.48 |
| 200 | 430; 1,274 | 53 | 212 | 228 | **144** | **722** | 0 | 0.61 |
| 150 | 454; 819 | **390** | 147 | 189 | 87 | 67 | 0 | 0.57 |
| 100 | 499; 3,093 | **2,495** | 76 | 280 | 295 | 144 | 3 | 0.60 |

**At 2 s it was the bench.** It downloaded each block's 4,000 outcomes once the block was final, from whichever node said so first, and counted that in every wait. It now asks as soon as the block is confirmed,
and a wait still includes whatever is left. That gain is the bench's and not the product's. In return a wait now includes the request for a status that `Client::send` makes, which it did not before.

**At short slots it is the processor of the producer that takes the load,** though its process shows only 0.6 cores. A profile of its whole machine at 150 ms had 18% idle, 34% in the tunnel and its workers,
13% in the API, 10% in the votes' lane, 7% in the replica and 5% in clients' signatures, with no function of ours above 1.5%. An idle chain at 100 ms took 0.7 to 0.9 of a machine's 2 cores. So the cost is
packets. In a burst the API's threads, which yield to the chain's, get what is left.

## The whole day at 2 s

Through one producer at `03f62eb`, for 28 minutes, with the next leader killed 5 ms before its slot, just after the landing: p50 1,414 ms, **p99 2,442**, longest 3,168, and 3,070 in the worst 10 s, which
hold the end of the rush and the release of the waiting calls. There was no violation. That is within 2,450 by less than runs are likely to differ, and misses the target of 2,300.

| ms | admission | slot | spreading | consensus | announcement | status | outcomes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| mean | 21 | 1,000 | 72 | 262 | 23 | 20 | 8 |
| mean of the slowest 1% | 29 | 1,947 | 74 | 312 | 83 | 63 | 24 |

The limit of 2,200 is the slot, spreading and 140 ms of trips. Consensus takes 120 ms more than those, because a block is run twice in a row: its proposal arrives 54 to 82 ms into the slot, and running it takes 35 to 79.
The last three stages are a lost packet between node and client, or a busy node. Sending a proposal before its leader has run it is the next thing to try.

With 19 producers paused for 40 s of a 50 s run of ordinary load, at `f404cab`, the p99 was 2,380. From the slot to final took 285 ms at the mean and **531** at the p99, against a target of 400. That is the slowest of 27 blocks.
Each phase then waits for the last of 41 votes, so any lost packet counts.

With three producers' disks at 10 operations a second, and ordinary load for 50 s at `00e5aeb`, the p99 was 2,390, of which 80 were the bench's download. One of the three had not caught up 60 s after the end, which the bench counts as a violation.

## Decisions

**Two time-outs, not one.** A fixed 150 ms was too short for a phase that met one lost packet, and one round in six failed at 250 ms
blocks. But only the wait for a proposal is what a dead leader costs. That one stays short and follows the last 32 rounds, and
the phases after it get 500 ms or more. At 200 ms blocks, 240 blocks then took 241 rounds.

The first version gave a block's missing batches the long time-out too, and a leader who withheld them cost a slot where it had cost
none. Shortening that wait alone changed nothing: the two producers that held the batches still waited for votes, and their asks were
needed. So a producer also gives up once too many others have asked without voting.

**Skip a leader before its slot.** A closed link marks a producer silent at once. One that has not voted on the last block is passed
over, and so is one whose round has failed, for 2 to 16 turns. A producer benches only for a round that *failed*, and not for its own
time-out: by arithmetic 0.5% loss makes a proposal of five packets late for one producer in 40, and each would name healthy leaders slow.

**Four syncs in a row, not five.** A prepare vote no longer waits for the block to be synced. Only a confirm vote locks anyone on a
block, and a leader already gives up on a prepared block that nobody holds. The prepare vote's own sync could go too, by saving
a round ahead that it may be cast. That is 2 to 5 ms here, for a round skipped after every restart, and was not built.

**Votes go twice when nobody can be spared,** on the lane for catching up. In a model of the links that took the p99 from the slot to
final, with 19 producers silent, from 730 ms to 290. The product was not timed without it.

**Rounds do not overlap.** `experiments/overlapping-rounds` opens a round on a prepared block, and passes the small model checks. On the same machines at 100 ms, one run each:

| | Blocks, over about 35 s | p50; p99, ms | From the slot to final, mean | Refused as full |
| --- | --- | --- | --- | --- |
| one round after another | 272 | 499; 3,093 | 253 ms | 22,663 |
| overlapping | 331 | 457; 1,371 | 252 ms | 4,645 |

It makes a fifth more blocks, but neither design keeps up with that slot, and both are slower than 150 or 200 ms. From 150 ms up a round ends within its slot, and there is nothing to overlap.

**No anchor from prepare votes.** It would save a trip of 35 ms. It was only reasoned about: a producer that sees 41 prepares would hard-lock a block that nobody else has soft-locked. The next leader may then get a
sibling confirmed, which that anchor later undoes, with no liar. The confirm phase is what keeps confirmed blocks safe.

**Votes still go from everyone to everyone.** Two collectors at each site who pass certificates on would send a seventh of the messages, for a local hop and a check in each phase, about 25 ms in all. Every judgement of a
leader's fitness, and the proofs of double votes, rest on seeing each vote. At the peak the requests are most of that producer's packets anyway. It is the next design to try for slots under 200 ms.

## The fast profile under dividend day

P4 makes 25 of the 499 computations step in every block, however short the slot. At 200 ms blocks those steps first took 57 to 120 ms of each. The producer that took the load fell behind
the chain, and through all 60 the p99 was 65 s. The wrong guess was that time-outs kept short slots from working: that was true only of plain load. [Cheaper steps](cost-of-a-step.md) and [fairer shares](fair-shares.md)
followed, and the profile moved to 300 ms, since consensus alone takes 240 ms of a slot under this load. 200 ms was not run again on 60 machines.

| At 300 ms, with a leader killed | Commit | For | p50; p99; worst 10 s, ms | Refusals | The payout |
| --- | --- | --- | --- | --- | --- |
| through one producer | `6c9e156` | 100 s | 1,618; 11,045; 13,064 | 675,000 | 16 blocks, 4.9 s |
| through one producer | `03f62eb` | 90 s | 1,353; 18,617; 23,741 | 1,965,000 | 12 blocks, 4.0 s |
| through one producer | `f404cab` | all 5 minutes | 493; 1,615; 1,913 | 16,429 | 16 blocks, 5.1 s |
| through all 60, where the kill did not happen | `f404cab` | 90 s | 650; 1,667; 1,830 | none | 14 blocks, 4.8 s |
| through one, confined to 2 cores of a machine with 4 | `f404cab` | 90 s | 510; 1,029; 1,243 | none | 17 blocks, 5.6 s |
| the same | `f404cab` | all 5 minutes | 479; 1,027; 1,757 | none | 12 blocks, 4.3 s |

**On two cores the tunnel leaves the entry node too little.** At `03f62eb`, before the payout, its process took 0.6 cores, the tunnel 0.85 and the host 0.1 to 0.3, and the p99 of each 10 s was about 700 ms. Then come 50,000 waiting calls and the
rush together. The machine was full for 45 s, since a refusal costs most of what taking a request does, and the refused come back. At `f404cab` the same machine no longer collapsed. Which commit did that, or whether the host was less busy, is not known.
Its slowest 1% spent 850 ms on the announcement and 405 in consensus, so that node still heard late. With cores of its own for the tunnel, the announcement took 8, and the process 1.2 cores at the peak.

**With those cores, 900 ms is still missed, by two moments.** In the five minutes, 27 of 31 windows of 10 s had a p99 under 900, most near 650. The worst two, at 1,732 and 1,559, lie around the payout and the release of the waiting calls. The slowest 1% spent
718 ms in consensus and 492 waiting for a slot, so blocks were late, by up to 0.7 s. Which part of those blocks took the time was not found.

**Spreading the load is worse than a sound entry node.** Sixty producers then each send batches to all, every one of them is busy, and the proposal arrives 110 to 140 ms into the slot, not 50 to 70.

A client could gather its concurrent submissions into one request, which would remove most of the entry node's packets. It was not built: the bench's one client stands for 20,000 members who cannot do that.

## What each change gained

| Change | Gain |
| --- | --- |
| heartbeats share the packets of votes | TCP segments for a block at each of 20 idle producers on one machine, three runs each in turn: 157, 144 and 149 at `00e5aeb`; 120, 112 and 121 at `03f62eb`. Other commits lie between those. Its effect on the wait was not timed |
| pieces are sealed at most every 100 ms, and the last batch earlier in a short slot | not timed by itself |
| the bench reads outcomes early | the slowest 1% spend 24 ms on them in the whole day, where they spent 98 under ordinary load. It is no gain of the product's, and explains about as much as the day gained: 2,501 to 2,442 |
| overlapping rounds | none at any slot that holds |
