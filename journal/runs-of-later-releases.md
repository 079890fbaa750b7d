# The runs of releases 0.2.0 and 0.3.0

These are the figures that those releases published, with their methods. [docs/performance.md](../docs/performance.md) has today's, and [another entry](runs-of-the-first-release.md) has those of 0.1.0.

Blocks come every 2 s unless said, so no p99 can be much under 2,000 ms. A *wait* runs from when a transaction is due until its sender knows that it is final
([the bench](../docs/internals/bench.md#how-it-measures)). **Bold** figures miss their aim. Figures are of release 0.2.0 or of the commit that they name, and [only these](#what-the-fixes-of-030-cost) are of 0.3.0.

| Machines | Are |
| --- | --- |
| ordinary links | 60 producers on virtual machines of 2 AMD EPYC cores, at three sites with round trips of 40, 60 and 90 ms. Each has 100 Mbit/s, 0.5% loss, 5 ms of jitter, 1,500-byte packets, CUBIC, and a disk of 3,000 operations a second. They differ in speed by up to five times, and tunnels take over half a core of a busy one |
| quiet | all nodes and the load on one 32-core AMD EPYC that ran nothing else |
| busy | the same beside other work, so times are noisy |

## Through one node, on ordinary links

`marrowgate bench --api ... --through N`, one run each, of 30 to 50 s unless said. Ordinary load is 2,000 transactions a second with bursts of twice that, a tenth of them calls, and
one to a request. Dividend day (`scenarios/dividend-day.toml`) adds a payout to 400,000, 499 other computations and 50,000 waiting calls. Every balance was right in the runs of ordinary load.

| Load | Through | Commit | p50; p99; worst 10 s, ms | Aim for p99; worst 10 s |
| --- | --- | --- | --- | --- |
| the whole dividend day, 28 minutes, with a leader killed just after the landing | one producer | `03f62eb` | 1,414; **2,442**; **3,070** | 2,300, and at most 2,450; 2,600 |
| five minutes of it, with the computations' start and the crowd. [Earlier builds missed](spreading.md#through-one-follower) | one follower | `c0e4e47` | 1,459; 2,479; 2,855 | 2,600; 3,200 |
| ordinary | one producer | `545aa61` | 1,397; 2,407; 2,544 | 2,600; 3,200 |
| ordinary | three producers | `545aa61` | 1,427; 2,432; 2,485 | 2,500 |
| ordinary. Release 0.1.0 had a p99 of 2,509 on the same machines | all producers | `14f0b6d` | p99 **2,508** | 2,430 |
| ordinary, beside the loading of 400,000 members, which took 39 s of the 60 allowed | one producer | `8d2d24d` | p99 **4,187** | 3,000 |
| 4,000 a second, with 19 producers silently cut off | several producers | `14f0b6d` | p99 3,409; **3,631** | worst 10 s: 3,500 |

In the whole day, 3.4 million transactions met 681 refusals, the longest wait was 3,168 ms, the payout took 800 blocks, and there was no violation. The busy producer took 0.56 cores
and 761 MB. [Its waits are split into stages](wait.md#the-whole-day-at-2-s) in the journal. Through the follower none was refused, and the longest wait was 2,915 ms. [The journal](spreading.md#three-figures-that-miss) explains the misses.
Release 0.1.0, given 30 s of ordinary load through one producer, queued 1.5 GB, and still held 16,000 transactions half a minute after the load had ended.

| Transfers offered to one producer, 20 to a request. The aim is to take 12,000 a second | Refused | Final a second | p50; p99, ms | Longest gap between blocks, ms |
| --- | --- | --- | --- | --- |
| 12,000 a second | none | 11,348, counting the last block's wait | 2,066; 3,351 | 2,160 |
| 12,000, to the slowest producer | **3%** | 11,058 | 2,220; 3,581 | 2,081 |
| 24,000 | 20% | 18,223 | 3,003; 4,628 | 2,329 |
| 36,000 | 49% | 17,103 | 3,545; 5,421 | 2,097 |

Lone transfers at three times the day's peak, 12,000 a second, gave 8,390 final a second, a p99 of 3,753 ms and at most 2,103 ms between blocks, at `8d2d24d`.
[A producer that is short of processor](spreading.md#a-node-that-is-late) refuses the rest at once too.

## Followers, on ordinary links

The machines are 7 producers and 96 followers, each by itself, at `8d2d24d`. The simulator has 60 and 2,940, at `05d6baf`, and charges nothing for the processor.
The load is 2,000 transactions a second through followers. [followers.md](followers.md#on-ordinary-links) has the designs and the misses' causes.

| Figure | Machines, two runs | Simulator | Aim |
| --- | --- | --- | --- |
| a follower's lag behind the producers at p99, ms | 277; 299 | 120 | 400 |
| a sender's p99, ms | 2,582; 2,508, with the loss | 2,330 | 2,600 |
| copies that the busiest follower sends | **3.3** | **3.2** | 3 |
| a fifth fall silent, just before a block and then in mid-slot: the last survivor is current after, ms | **3,241**; 2,200 | a lag of 1,340 at worst | 3,000 |
| a sender's longest wait then, ms | 3,255; 3,288 | 3,090 | 4,500 |
| 20,000 transfers a second, one run | 19,306 final a second; a lag of 1,233 ms at p99, and **18 s** at one follower | | to keep up |

## What the fixes of 0.3.0 cost

`96606b1`, which is 0.2.0, and `993d9ee` ran in turn, three times each, on one quiet 32-core AMD EPYC, with 4 producers of `process.threads=2` and no violation.
The loads are those of [baseline.md](baseline.md), cut shorter, with the payout at 6 s. Cores and memory are those of the node that took most.

| Load | Figure, in runs 1; 2; 3 | 0.2.0 | 0.3.0 |
| --- | --- | --- | --- |
| the first 20 s of a dividend day with 40,000 members | p99, ms | 2,080; 2,085; 2,082 | 2,092; 2,081; 2,089 |
| | cores | 0.54; 0.53; 0.50 | 0.53; 0.54; 0.54 |
| | resident, MB | 386; 383; 389 | 391; 395; 385 |
| 50,000 transfers a second for 10 s, 50 to a request | p99, ms | 2,223; 2,238; 2,233 | 2,247; 2,248; 2,242 |
| | cores | 1.17; 1.27; 1.21 | 1.22; 1.27; 1.27 |
| | resident, MB | 452; 482; 488 | 518; 529; 501 |

At the median the transfers wait 14 ms longer and take 7% more memory, and both loads together take 5% more processor time, with their set-up. The bound on a block's [bytes](../docs/internals/ledger.md#bytes) costs more where calls write widely. These are on a busy machine:

| Work | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| loading 400,000 members with `treasury create`, three times in turn. The aim is 25 s | 20.4; 19.9; 19.2 s | **26.8; 27.2; 27.1 s** |
| 50,000 waiting calls of eight scattered writes, among a million keys, once | 4 blocks | 10 blocks, or **19** with rows of 200 bytes |

The whole dividend day ran once at `993d9ee`, on 24 producers of that machine, with their homes in memory and other work beside them (`marrowgate bench scenarios/dividend-day.toml --producers 24`).
Its 3.4 million transactions had a p99 of 2,310 ms, and **4,341** in the worst 10 s. The payout took 800 blocks, and there was no violation.

What checking every signature costs 60 producers has not been measured again.

## Against release 0.1.0

`7e425a6` and `87418a7` ran in turn, three times each, on one 32-core AMD EPYC (family 25, no AVX-512 IFMA), with no violation. The first two loads ran alone, on 4 producers pinned to two cores each.
The third ran beside other loads, on 9 cores of its own, with `scenarios/ordinary-links`: 12 producers, each with 20 Mbit/s, 0.5% loss and no added delay.
[baseline.md](baseline.md#the-second-alternation) has the scenarios, the commands and further runs. Cores and memory are those of the node that took most, or of the one that the load went through.

| Load | Figure, in runs 1; 2; 3 | Release 0.1.0 | `87418a7` |
| --- | --- | --- | --- |
| the first 50 s of a dividend day with 40,000 members | p50, ms | 1,117; 1,111; 1,110 | 1,098; 1,101; 1,099 |
| | p99, ms | 2,098; 2,093; 2,095 | 2,080; 2,083; 2,081 |
| | worst 10 s, ms. The aim is 2,600 | 2,122; 2,128; 2,163 | 2,094; 2,098; 2,092 |
| | cores | 0.44; 0.38; 0.37 | 0.41; 0.44; 0.43 |
| | resident, MB | 497; 467; 476 | 393; 380; 397 |
| 50,000 transfers a second for 15 s, 50 to a request | p99, ms | 2,521; 2,544; 2,501 | 2,291; 2,315; 2,291 |
| | final a second, counting the last block's wait | 46,680; 46,753; 46,683 | 46,910; 46,893; 46,954 |
| | refused as full and sent again, of 751,000 | 0; 0; 0 | 2,050; 0; 1,950 |
| | cores | 1.25; 1.23; 1.18 | 1.12; 1.17; 1.15 |
| | processor time for a transfer at the mean node, µs | 24.9; 24.2; 23.3 | 22.0; 23.3; 22.7 |
| | resident, MB | 505; 504; 498 | 445; 455; 470 |
| 2,000 a second for 40 s through one producer, on thin and lossy links | p50, ms | 71,359; 37,666; 51,772 | 1,322; 1,337; 1,316 |
| | p99, ms | 90,880; 111,749; 117,127 | 2,420; 2,525; 2,377 |
| | worst 10 s, ms | 91,223; 112,105; 117,480 | 2,575; 2,742; 2,476 |
| | final a second, counting the last block's wait | 635; 613; 599 | 1,910; 1,910; 1,911 |
| | sent by that producer, kB a second | 7,391; 7,194; 7,360 | 459; 459; 458 |

Two things are worse. The day takes 14% more processor time at the median, though the ranges overlap. And at 50,000 a second some transfers are now refused at first, in two runs of three. Their retries are inside the waits.

## The rate among 60 producers

60 producers of 2 cores at three sites, with no cap or loss, `ordinary_units` at 24,000,000, and the load spread over all. The aim is 250,000 transfers a second with a p99 within 3 s.
[rate-among-sixty.md](rate-among-sixty.md) has the method and a profile.

| Offered | Release 0.1.0 | `86ed2f4` to `01c43ab` |
| --- | --- | --- |
| 2,000 a second for 20 s, three runs each in turn | p99 2.29 s, on 0.16 cores | p99 2.27 to 2.28 s, on 0.15 |
| 50,000 a second for 30 s, the same | p99 3.4 to 7.6 s, on 1.0 core | p99 2.5 to 2.6 s, on 0.5 |
| 120,000 a second for 40 s with 19 producers paused, once | not run | **84,000 final a second, and a p99 of 31 s** |
| 250,000 a second for 40 s, twice, giving up what is refused | not run | **121,000 and 123,000 final a second, a p99 of 5.5 and 6.2 s**, and at most 2.9 s between blocks |
| 120,000 a second for 5 minutes, twice, with a payout and a leader killed | not run | a block in every slot for 140 to 200 s. **Then it falls behind, to about half the rate, and does not recover while the load lasts** |

The 5-minute runs were stopped before the bench had checked their balances. One run at 250,000 failed checks, probably by a fault of the bench that is now mended.

## One producer

One producer on two Zen 5 cores, with 400,000 accounts and the bench's traffic. [executing-transfers.md](executing-transfers.md) has the method, the limits and the misses.

| What | Release 0.1.0 | `87418a7` | Aim |
| --- | --- | --- | --- |
| executing a block of 100,000 transfers, three runs each | 199 to 240 ms | 95 to 102 ms | a quarter: **missed** |
| a block of 240,000, one run | | 145 ms | |
| 100,000 a second over HTTP for 45 to 50 s, two runs | | p99 2.4 s, on 1.3 cores and up to 1,155 MB | 1.5 GB |
| beside those: an account; its proof; an export of 400,000 rows | | 1.1 ms; 0.8 ms; 3.1 to 3.5 s | |
| 2,000 a second, one to a request, three runs each | 0.39 cores; 364 to 423 MB | 0.36 to 0.37 cores; 368 to 387 MB | no more |
| uniform transfers among 10 million accounts, against 400,000, on the ledger alone | | 4.3 times the processor time in blocks of 4,000, and 11 in blocks of 100,000 | 2: **missed** |
| `audit` on two cores, two runs | | 290,000 to 360,000 transfers a second | the chain's rate |

## Steps, payouts and tallies

One quiet machine of 2 AMD EPYC cores, with `cargo run --release -p marrowgate-treasury --example steps`. The last rows are 4 producers on such machines at one site, with 2,000 transactions a second, in one run each.
They had 200 ms blocks of 300,000 units, as the fast profile then did, and have not been repeated on today's. [cost-of-a-step.md](cost-of-a-step.md) has each change's gain, and the causes of the misses.

| What | Before these changes | Now | Aim |
| --- | --- | --- | --- |
| a step of the load contract: running; checkpoints and pruning, µs | 1,263 to 1,344; 875 to 1,092 | 934 to 1,016; 336 to 348 | |
| bytes written for each that a step changes | 10.2 | **4.6** | 2 |
| a member paid, folded and saved, µs | 3.8 to 4.3 | **3.2 to 3.8** | a third |
| a vote tallied, µs | 3.1 to 4.7 | 1.3 | |
| a payout to 400,000 alone, from the call to final (`scenarios/tally.toml`) | | 1.1 s | 1.5 s |
| a tally alone, in the same run | | **9 blocks, which is 1.8 s** | 1.5 s |
| a payout to 10 million | | **30 s**, on 0.6 cores and **842 MB**. Others' p99 was **2.9 s** | 20 s; 1 core; 800 MB |

## Contract calls

Quiet, at `d37f594`, with 4 producers on 2 cores each and 2,000 transfers a second beside the calls. The Rust client sent at a fixed rate for 20 s (votes: 30 s). Ranges are over three runs.
[leaders-cut.md](leaders-cut.md) has the method and the misses' causes.

| Traffic | Result | Aim |
| --- | --- | --- |
| 20,000 token transfers a second | all ended; p99 5.0 to 6.9 s, on 1.4 cores. The transfers beside them had 3.5 to 3.6 s | that rate |
| 6,000 a second | none parked; p99 2.5 s | |
| 10,000 a second over 300 tokens | all ended; p99 4.5 to 4.6 s, on 0.9 cores | that rate |
| 400,000 votes in 30 s, at `7e7dcf7` | the longest waited 4.5, **5.1 and 10.5 s** | 5 s |
| loading 400,000 members with `treasury create`, at `7e7dcf7` | 16.2 to 17.6 s | 25 s |
| a flood of the slowest code (`scenarios/flood`) | ordinary p99 2.8 s; longest gap between blocks 2.8 s | 3 s; no slot lost |

On separate virtual machines of 2 cores, in one run each, votes had a p99 of **21 s**, token transfers held about **10,500** a second, and the flood gave a p99 of **3.1 s**.
With one leader in four overfilling its blocks that was **3.5 s**, and no slot was lost.

Keeping an untipped call waiting for more than a block costs from **0.2 coins a minute**, for a module of 140 KB, to 25 for one of 1 KB, on a node that runs no [extensions](../docs/internals/ledger.md#extensions)
(`cargo run --release -p marrowgate-ledger --example floods`). The aim is 150, the price of filling blocks with transfers.

## Coming back

From a process's start until it is ready. The first three rows are one run on ordinary links at `bfb94ed`, in mid-payout with a gigabyte frozen and 2,000 transactions a second through one producer.
The nodes were stopped and wiped by a script beside `marrowgate bench --api ...`. The others are one run each, on separate machines with one producer. [coming-back.md](coming-back.md) has the limits.

| A node | Took | Received | The link allows | Aim |
| --- | --- | --- | --- | --- |
| a wiped producer | **154.5 s**; about 110 in an earlier run | 1.14 GB | 94 s | 150 s |
| ten wiped at once | 104 to 109 s for eight; 121; 167 | 1.16 to 1.18 GB each | the same | 200 s |
| four that were away for 60 s | 3.4; **6.6; 8.1; 15.1 s** | 23 to 28 MB, for the middle two | 2 s | 5 s |
| a follower that joins over 100 Mbit/s while 500 computations rewrite their whole heaps | 101 s | 1.08 GB | about 90 s | 150 s |
| a follower that fetches 15.5 MB over 1 Mbit/s | 147 s | 16.3 MB | 124 s | 1.3 times that |

Those that were away waited for their disks, and not for the network. While the ten came back, the others' p99 stayed within 0.2 s of the usual in eleven windows of 10 s, and was **0.3 s** above it in one.

## History

| Figure | Measured | Aim | Method |
| --- | --- | --- | --- |
| growth of a producer's disk, one of 60, at 2,000 a second | 1.22 GB a day | 1.5 | `scenarios/history.toml` on 60 producers, five to a machine, on ordinary links: 1.79 MB of piece and 12 kB of seal for each 128 s |
| of an archive's, with both indexes | 18.7 GB a day | 20 | a follower in the same run; [history.md](../docs/internals/history.md#what-it-costs) has other nodes |
| an old block of 4,000 transactions, with 21 producers paused and 19 killed | 325 to 540 ms for a client at the producer's site; 761 to **3,017** from another | 2,000 | the same network, 36 blocks, of which 2 missed the aim. A follower [has no upstream then](../docs/internals/history.md#limits) |
| the same with 21 sending wrong pieces | under 2 s at a producer and at a follower | 2,000 | the simulator's test, with blocks of 5,000 transfers from one sender |
| a new archive holds every block; finds every transaction; has the index by account | 127 to 139; **51 to 98**; **46 to 49** times faster than they were made | 100 | 1,040 s of history from 4 producers' pieces, on 2-core machines over three sites; three runs |
| logging a block of 4,000 transfers within a second of a deletion | a median of 2.9 to 4.4 ms; at most **17** | 5 | one producer on each of three quiet machines. At other times 2.6 to 2.8, and at most 33 |
| a transfer's processor time in the log; in sealing; in the receipt index | 0.21 to 0.43; 0.21 to 0.40; 0.42 to 0.56 µs | | `perf` on one of 4 producers at 40,000 a second, on three quiet machines |

## The API

Many clients of one follower on 2 cores, with default settings. Quiet, at `7547314`, in three runs of 20 s in turn with release 0.1.0. The bystander sends through the same node, and reads every block's outcomes.

| The crowd | | Release 0.1.0 | `87418a7` |
| --- | --- | --- | --- |
| 16,000 connections, one JSON transfer a request, 30,000 offered a second | accepted a second | 8,800 to 9,000 | 30,000, which is the aim, on 1.9 cores |
| | the bystander's p99 | 3.8 to 4.1 s | **3.2 to 4.8 s**, in three later runs; 2.1 s when offered only what 0.1.0 accepts |
| 3,500 connections, 20,000 a second | processor time for each | 65 to 85 µs | 63 to 72 µs |
| 4,000 streams of every outcome, at 2,000 transfers a second | the bystander's p99 | 20 s | 3.2 to 3.6 s |
| | sent | 180 MB/s, on 2 cores, falling behind | 807 MB/s, on 1 core, which is all |

[The bystander waits](connections.md#the-bystander-beside-16000-connections) because the node is nearly full. Streams have since got threads of their own, which has not been timed on a quiet machine.

| The longest wait of a sender whose node is killed, paused or cut off. The aim is 4.5 s | Measured | Method |
| --- | --- | --- |
| the Rust client, through a producer; a follower | 3.0; 3.2 s | `marrowgate bench scenarios/faults/failover.toml`; busy, one run each |
| the same through three producers, of which one is killed and one paused | 2.9 s | ordinary links, one run |
| the TypeScript client: killed; paused; cut off | 2.1; 2.8; 3.5 s | 40 payments around the fault; busy, five trials |

## Consensus, in virtual time

`cargo test -p marrowgate-consensus --test committee -- --nocapture` runs the real state machine for
60 producers with 2 s slots. Links take 1 to 20 ms, a sync 1 to 6 ms and a block 5 ms. Signatures
cost nothing, so these figures show the protocol alone and do not depend on the hardware.

| Case | Result |
| --- | --- |
| a healthy slot | 10,679 messages |
| 29 stopped | a block in each of 70 slots, confirmed within 100 ms of the slot's start |
| 29 killed, links of 20 to 46 ms, 24 runs | longest gap 2.64 s |
| the leader dies on its turn | another proposes 250 to 350 ms into the slot; at its start, if the leader's links closed earlier |
| 29 stopped, and a third of all messages lost | 23 blocks in 30 slots, in one run |
| 19 withhold proposals or votes | 57 to 60 final blocks in 60 slots; longest gap 9.1 s if they are neighbours, 2.5 s if not |
| 19 neighbours withhold proposals, and ask for one round at a time | 114 or 115 final blocks in 120 slots; longest gap 14.4 s, in three runs |

## Wrong clocks

With one of four producers' clocks 3 s or an hour fast, or two 10 s or an hour slow, the p99 on real nodes was 2,084 to 2,106 ms ([clocks.md](clocks.md)).
