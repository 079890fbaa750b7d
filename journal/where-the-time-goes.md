# Where the time goes on release 0.5.0

The latest tables are [those for 0.6.0](large-day-for-0.6.0.md).

## The questions

One machine cannot give 60 producers two cores each, and its kernel cannot delay packets. So these need separate machines. They were written down before the runs.

1. How long does a sender wait on the whole dividend day, how far is that from the limit, and where does the time go: computing, sending, the disk or waiting?
2. Which producers finish each block last, and why?
3. What gives way first in the fast profile, and under a rising rate?
4. Where does the large day's time go once the load machine is not the limit, and why does a producer stand still?

## The method

All runs are of release 0.5.0, `3d28b970`, at full size: 60 producers of 2 cores and 8 GB on [ordinary links](../docs/performance.md#how-to-read-the-table), none of them an archive.
The machines had BBR, so CUBIC was set on each. Every recorder noted the setting, and a look at one producer's 177 links confirmed it. [scenarios/time](../scenarios/time/README.md) has the scripts and the steps.
**Each figure is from one run, and is measured unless it is marked (R) for reasoned.** These are all the runs that were made at this size.

**The machines were poor, and that is in every figure.** They had AVX-512 IFMA, but a fixed loop took them from 85 to 313 ms. Their hosts withheld 13% of the cores on average, and over 40% on the worst.
Their traffic went through tunnels that use their own cores. To save time the large day ran beside the others, on a second set of machines, and may have shared hosts with them.
A rehearsal on four nearly idle machines, with nothing else of ours running, already had 0, 1, 19 and 36% withheld.

The recorder takes 0.007 cores. The node's thread for monitoring, which answers it and the bench, took 0.03.

## Dividend day

`dividend-day.toml` ran whole, through all 60 producers, from one load machine at each site. Each of the three parts has 400,000 accounts and 20,000 senders of its own, and the first part's are the members.
Each load machine was 18% busy, but the third also had 44% withheld, which is in the waits of its site.
The leader was killed just before its slot, 4 s after the landing. **All 3.45 million transactions became final, and no check failed.**

### The time, and its limit

| | Took | Limit (R) | Ratio |
| --- | --- | --- | --- |
| the slowest 1% of waits, at the worst site | **2,583 ms** | 2,130 | 1.21 |
| the same in the worst 10 s, which has the killed leader | **3,871 ms** | 2,380 | 1.6 |
| the typical wait | 1,506 ms | 1,146 | 1.3 |
| a block, from its slot's start until half of the producers have it final | 329 ms | 125 | 2.6 |
| the payout, from the call to final | 1,589 s | under 1 s for the hardware; 598 s for the rules, if it is alone | |
| the whole day | 1,669 s | | |

The limit counts only the slot and the links. One way, the sites are 20, 30 and 45 ms apart. A block needs its proposal, prepare votes from two sites, and then confirm and finalize votes from all three.
Over the nine pairs of a leader's site and a sender's, that takes 100 to 150 ms. With the transaction's own trip to the leader it takes 100 to 180. A wait for the slot is even from 0 to 2,000 ms.
A dead leader adds the least time-out, 250 ms. Loss, jitter, syncs and execution count as nothing. Before the load began, blocks on these machines were final after 159 ms.

The payout's 400,000 members need 0.16 s of one core, at [0.39 µs each](large-day.md#the-roofline). Its time is set by `block_units` and by the 499 other computations, which is the design. The fast profile took 9 s.

**The p99 misses its aim of 2,280 ms, and the worst 10 s misses 2,550.** Both are worse than [0.4.0's 2,400 and 2,650](entry-node.md#the-rows-that-were-left-open).
Those runs had other machines, one entry node and no landing, so this does not show that the release is slower.

### The tables

Senders' waits, in ms:

| Site | Transactions | p50 | p99 | Worst 10 s | Longest | Violations | Load machine, %: busy; withheld |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a | 1,133,738 | 1,476 | 2,558 | 3,323 | 3,639 | 0 | 18; 16 |
| b | 1,161,427 | 1,458 | 2,497 | 3,426 | 3,585 | 0 | 19; 10 |
| c | 1,159,018 | 1,506 | 2,583 | 3,871 | 4,699 | 0 | 18; 44 |

Their stages, in ms: the mean; the mean of the slowest 1%.

| Site | admission | slot | spreading | consensus | announcement | status | outcomes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a | 20; 54 | 950; 1,843 | 106; 107 | 350; 434 | 28; 186 | 17; 44 | 2; 35 |
| b | 13; 32 | 948; 1,874 | 145; 172 | 323; 385 | 15; 62 | 11; 26 | 2; 57 |
| c | 25; 78 | 943; 1,795 | 151; 160 | 330; 377 | 27; 216 | 21; 51 | 5; 95 |

When the producers that timed a block had ended each stage, in ms from the slot's start:

| Stage | Half, in the median block | 90% | The last | The same, in the slowest 1% |
| --- | --- | --- | --- | --- |
| proposal | 127 | 222 | 315 | 257; 378; 582 |
| batches | 140 | 251 | 339 | 262; 378; 646 |
| execution | 182 | 312 | 463 | 322; 544; 1,303 |
| vote sync | 183 | 316 | 477 | 323; 547; 1,377 |
| prepare | 228 | 316 | 477 | 371; 547; 1,377 |
| confirm | 283 | 327 | 479 | 428; 547; 1,377 |
| finalize | 327 | 357 | 480 | 479; 547; 1,377 |
| commit | 328 | 361 | 502 | 483; 575; 1,382 |

When half; 90%; all of the producers had a block final, in ms from the slot's start:

| Phase | Seconds | Blocks | The median block | The worst |
| --- | --- | --- | --- | --- |
| before the payout | 48 | 24 | 294; 314; 398 | 593; 793; 2,001 |
| the payout | 1,588 | 794 | 329; 362; 511 | 530; 606; 1,779 |
| after the landing | 33 | 16 | 344; 385; 11,323 | 758; 803; 23,047 |
| the whole load | 1,669 | 834 | 329; 362; 512 | 758; 803; 23,047 |

What a block was doing at the producers that timed it, until 90% of them had it, in %:

| Phase | waiting for the leader | waiting for batches | executing | on disk | waiting for votes | done |
| --- | --- | --- | --- | --- | --- | --- |
| before the payout | 32 | 5 | 14 | 1 | 37 | 11 |
| the payout | 37 | 4 | 12 | 1 | 37 | 9 |
| after the landing | 36 | 4 | 16 | 1 | 31 | 11 |
| the whole load | 37 | 4 | 12 | 1 | 37 | 9 |

The producers' machines, in % of their cores: the mean; the most.

| Phase | computing | sending: the node | the kernel and other programs | withheld by the host | idle for the disk | idle | Mbit/s in | Mbit/s out | disk operations/s | disk MiB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before the payout | 14; 25 | 3; 5 | 11; 16 | 10; 51 | 2; 4 | 59; 77 | 3; 3 | 4; 5 | 208; 235 | 24; 25 |
| the payout | 9; 17 | 5; 8 | 12; 16 | 13; 44 | 1; 2 | 60; 78 | 3; 3 | 4; 4 | 226; 260 | 7; 8 |
| after the landing | 12; 24 | 4; 9 | 13; 24 | 11; 46 | 1; 3 | 59; 76 | 4; 4 | 5; 7 | 261; 401 | 8; 16 |
| the whole load | 9; 17 | 5; 8 | 12; 16 | 13; 44 | 1; 2 | 60; 77 | 3; 3 | 4; 4 | 226; 259 | 8; 9 |

Running blocks, in ms of every 2 s: the mean; the most.

| Phase | ahead of the slot | after the proposal | its two threads on a core | queued for one |
| --- | --- | --- | --- | --- |
| before the payout | 204; 502 | 47; 187 | 178; 336 | 80; 380 |
| the payout | 112; 348 | 46; 180 | 92; 201 | 65; 342 |
| after the landing | 161; 682 | 74; 315 | 160; 373 | 102; 709 |
| the whole load | 115; 359 | 46; 183 | 96; 208 | 66; 350 |

The stage in which a block's last producer lost most against the median one:

|  | execution | proposal | batches | confirm | prepare | commit | down or catching up | finalize | vote sync |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Blocks | 468 | 192 | 109 | 17 | 15 | 12 | 12 | 8 | 1 |

The producers that were last most often:

| Producer | Site | Blocks | A fixed loop, ms | Withheld, % | Idle, % | Running blocks, ms of 2 s: on a core | queued for one |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node48 | c | 125 | 223 | 16 | 51 | 149 | 176 |
| node45 | c | 87 | 95 | 38 | 34 | 140 | 211 |
| node1 | a | 74 | 196 | 44 | 17 | 208 | 350 |
| node17 | a | 69 | 118 | 32 | 43 | 96 | 120 |
| node44 | c | 36 | 225 | 25 | 52 | 87 | 70 |
| the median |  |  | 171 | 11 | 60 | 92 | 53 |

### What the tables say

**The producers mostly wait, and for each other.** Until 90% of them have a block, they spend 41% of the time waiting for the leader and its batches, 37% waiting for votes, 12% executing and 1% on disk.
Their cores are 60% idle, their links 96% idle, and their disks at 8% of their operations. Of a typical wait, the slot is 950 ms and all the rest is 550.

**The largest part that need not be is the proposal.** It reaches half of the producers after 127 ms, where the links need 20 to 30. The leader has it at 0 ms, and producers at the leader's own site have it only after 56.
Before the load began that took 7 ms. The guess was that it queues behind the last batches, which all 60 producers send 70 ms before the slot. So 2,000 transfers a second were sent through 60 producers and through 3, in turn, for 30 s each:

| Through | The proposal, at the leader's site; at the median producer, ms | Final at the median producer, ms | Packets that it sent a second | The three sites' p99, ms |
| --- | --- | --- | --- | --- |
| 60 | 56; 80 | 268 | 1,134 | 2,400; 2,436; 2,493 |
| 3 | 35; 47 | 212 | 1,702 | 2,487; 2,418; 2,891 |
| 60 | 42; 70 | 259 | 1,160 | 2,349; 2,416; 2,462 |
| 3 | 25; 35 | 210 | 1,701 | 2,400; 2,360; 2,932 |

So many authors do cost a block about 50 ms, but that is only part of the delay. Three entry nodes are no remedy, since senders then depend on those three machines.
Under the day's load the median link's congestion window was 4 or 5 packets, and a proposal is 3 packets that TCP paces. Whether that, the tunnel or the leader's thread is the rest was not measured.

**The last ones were last because their machines were slow.** From 90% to the last takes 150 ms in the median block. In 468 of 834 blocks the last producer had lost most in execution, and in 301 in getting the proposal or the batches.
All producers run the same blocks, and none had more clients. The time that a producer takes to execute follows what its host withholds, with a correlation of 0.75. The time that its proposals take does not, with 0.01.
Twelve blocks were late at one producer by a fault, since it had been killed. It was ready 7 s after its restart.

That tail is in the slowest 1% of waits. They spent 60 to 220 ms on the announcement, which is their own producer's lag behind the first, where the mean is 15 to 28.

## The fast profile

`dividend-day-fast.toml` ran for its 5 minutes on the same machines, in the same way, without a violation. Blocks were late when the kill was due, so it hit a producer three turns before its own.

| | Took | Limit (R) | Ratio |
| --- | --- | --- | --- |
| the typical wait, at each site | 596; 581; 581 ms | 296 | 2.0 |
| the slowest 1% | **1,709; 1,586; 1,593 ms** | 467 | 3.7 |
| the worst 10 s | **2,082; 2,026; 1,913 ms** | | |
| half; 90%; all have the median block final | 271; 329; **3,431 ms** | 125 | |
| the same during the payout | 662; 1,455; 7,194 ms | 125 | |
| the payout | **9.0 s** | under 1 | |

Until 90% had a block, producers waited 31% of the time for the leader and its batches and 33% for votes. They executed for 11%, were on disk for 2%, and were done for 25%.
Their cores spent 23% computing, 8% in the node's sending and 22% in the kernel and the tunnel. Hosts withheld 13%, and 32% were idle.

**Here it is the tail.** One producer was last in 624 of 942 blocks. It needed 739 ms of processor in every 2 s to run them, where the median needed 318, and it had 5% idle.
A slot of 300 ms is shorter than a block takes to become final at 90% of the producers, so there is no slack in which to recover.

## A rising rate

`rising-rate.toml` offers 10,000 more transfers a second every 40 s, 50 to a request, in the large profile. It ran on the same machines. All 8.4 million transfers became final in the end, and no check failed.

| Offered a second | Final a second | The p99 of each 10 s, s | Half; 90%; all have the median block, ms | Cores, %: computing; the node's sending; kernel and tunnel; withheld; idle | Mbit/s in |
| --- | --- | --- | --- | --- | --- |
| 10,000 | all | 2.7 to 3.5 | 341; 419; 937 | 11; 5; 16; 21; 46 | 12 |
| 20,000 | all | 3.0 to 3.9 | 542; 825; 1,553 | 18; 7; 24; 18; 33 | 23 |
| 30,000 | about 29,000 | 3.8 to **24** | 1,063; 1,837; 5,017 | 24; 8; 31; 15; 21 | 35 |
| 40,000 | about 31,000 | **76 to 187** | 1,440; 2,987; 7,935 | 27; 9; 34; 16; 13 | 42 |
| 50,000 | about 32,000 | **122 to 159** | 1,568; 3,274; 7,053 | 26; 10; 36; 16; 12 | 45 |
| 60,000 | about 32,000 | **79 to 116** | 1,409; 3,142; 7,697 | 27; 9; 35; 16; 12 | 44 |

**It gives way at 30,000 a second, where the links would carry 100,000 (R).** The cores are full, and moving packets takes more of them than computing does: about 6,800 packets a second each way take 45%.
Execution got 0.12 cores, and was queued for over three times as long as it ran. Capacity counts that time, so it fell from 10 million units to 4 million.
Most of that cost is probably these machines' tunnels (R), so the figure says little about real network cards.

It gave way gently. Every slot had a block, at most 3.0 s apart, and the rate held while twice as much was offered. The load machines were up to 68% busy or withheld by then, from 66 million refusals.

## The large day

**It missed by far, twice.** In both runs the load machine was one of the limits, so the senders' waits are no clean measure of the chain. What the producers recorded does not depend on it, except that their load came unevenly.

The members were loaded before the links and disks were slowed, in 953 and 981 s. Nodes kept a window of 1 GiB of blocks. The bench made only its usual 200 checked reads a second.
Three more machines made the surge's other 19,800 with `readers.py`, which checks no balance. The kill, the partition and the newcomer came at the scenario's times.

### The first run measured its load machine

The bench sent each transaction by itself, from one machine of 8 cores. Its host withheld up to half of those, it came to hold 19,000 connections, and at times it delivered so little that the median producer was two thirds idle.
It was stopped after 502 s, with 662,000 transactions unfinished and no balance checked. Its p99 was 240 s. The dividend had landed in 160 s.

**A wrong guess** was that taking the reads off that machine would be enough. Another was that 20 transactions to a request would be, which is the second run's only change.
That machine then had only 10 to 20% to do before the surge. But once nodes refused, it met 88 million refusals, had 14,000 connections open, and was 53 to 71% busy or withheld. It fell 286 s behind.
The bench cannot spread one population over several machines, and that must change before another trial.

### The second run

It ran on a new chain, with `--duration 20m`. **No answer was wrong:** all 25 million balances, the tokens, the tally and 205,000 reads matched the book, and no node announced another root.
The bench counted 51 violations. 38 ordinary calls were parked before they ran, and 13 nodes did not reach its last block in time.

| | Took | The third trial | Target | Limit (R) |
| --- | --- | --- | --- | --- |
| the p99; the worst 10 s | **510 s; 655 s** | 329; 437 | 2.5; 3.5 | 2.13; 2.38 |
| the p99 of each 10 s before the surge | **2.5 to 4.8 s** | 2.6 to 4.4 | 2.5 | 2.13 |
| final a second while senders had a backlog | **about 7,000** | 6,700 | 10,000 | |
| the dividend lands; it is folded | **145 s; 91 more** | 148 | 90; 60 | 13; 11 |
| the list | **unfinished.** Its lookups were 39% done after 1,000 s | failed | 300 s | |
| the new producer votes | **751 s** | 1,211 | 600 | 450 |
| the surge's reads that were answered | **91%**, with a usual p99 of 70 to 103 ms | 14% | all | |
| the longest time without a final block | **79 s** | 80 | | |
| a producer's most memory; the least free disk | 4.7 to 5.7 GB; 1.6 GB | 4.4 to 5.6; 0.7 | 5 | |

The stages of senders' waits, in ms: the mean; the mean of the slowest 1%.

| Site | admission | slot | spreading | consensus | announcement | status | outcomes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| x | 117,685; 441,221 | 195; 616 | 26,002; 12,839 | 3,970; 1,967 | 2,125; 7,288 | 736; 1,356 | 39,201; 103,697 |

When half; 90%; all of the producers had a block final, in ms from the slot's start:

| Phase | Seconds | Blocks | The median block | The worst |
| --- | --- | --- | --- | --- |
| before the payout | 47 | 24 | 311; 360; 637 | 529; 645; 1,643 |
| the dividend | 144 | 72 | 410; 2,295; 27,360 | 2,115; 4,234; 82,118 |
| the surge, with folding | 119 | 50 | 2,135; 30,087; 119,850 | 5,953; 39,940; 124,613 |
| 19 cut off | 60 | 24 | 52,715; 64,384; 128,486 | 76,274; 87,943; 152,045 |
| the rest of the surge | 421 | 199 | 1,668; 15,998; 67,874 | 14,743; 96,448; 210,038 |
| the backlog | 415 | 207 | 1,538; 204,475; 375,651 | 5,601; never; never |
| the whole load | 1,206 | 576 | 1,544; 42,723; 122,718 | 76,274; never; never |

What a block was doing at the producers that timed it, until 90% of them had it, in %:

| Phase | waiting for the leader | waiting for batches | executing | on disk | waiting for votes | done |
| --- | --- | --- | --- | --- | --- | --- |
| before the payout | 18 | 3 | 33 | 1 | 33 | 12 |
| the dividend | 6 | 3 | 20 | 1 | 10 | 60 |
| the surge, with folding | 8 | 1 | 21 | 1 | 9 | 61 |
| 19 cut off |  |  |  |  |  |  |
| the rest of the surge | 4 | 1 | 22 | 0 | 9 | 63 |
| the backlog | 8 | 2 | 33 | 1 | 52 | 4 |
| the whole load | 5 | 2 | 23 | 1 | 14 | 55 |

The producers' machines, in % of their cores: the mean; the most.

| Phase | computing | sending: the node | the kernel and other programs | withheld by the host | idle for the disk | idle | Mbit/s in | Mbit/s out | disk operations/s | disk MiB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before the payout | 14; 20 | 3; 4 | 12; 16 | 15; 50 | 3; 5 | 54; 73 | 4; 4 | 5; 11 | 162; 202 | 27; 31 |
| the dividend | 35; 43 | 5; 8 | 15; 21 | 12; 49 | 2; 4 | 30; 49 | 9; 9 | 10; 26 | 408; 661 | 31; 34 |
| the surge, with folding | 37; 44 | 7; 11 | 23; 30 | 14; 50 | 2; 18 | 17; 32 | 20; 25 | 22; 53 | 393; 1,744 | 38; 79 |
| 19 cut off | 17; 46 | 4; 8 | 14; 25 | 13; 43 | 1; 5 | 50; 95 | 11; 24 | 11; 33 | 275; 1,466 | 21; 90 |
| the rest of the surge | 32; 43 | 7; 10 | 27; 33 | 15; 35 | 2; 6 | 17; 33 | 26; 30 | 29; 49 | 594; 1,843 | 43; 94 |
| the backlog | 28; 36 | 7; 10 | 23; 30 | 15; 46 | 3; 17 | 23; 42 | 18; 23 | 20; 44 | 731; 1,980 | 57; 125 |
| the whole load | 30; 37 | 7; 8 | 22; 27 | 14; 36 | 3; 7 | 24; 39 | 19; 23 | 21; 38 | 567; 1,421 | 44; 80 |

Running blocks, in ms of every 2 s: the mean; the most.

| Phase | ahead of the slot | after the proposal | its two threads on a core | queued for one |
| --- | --- | --- | --- | --- |
| before the payout | 186; 366 | 130; 405 | 221; 347 | 85; 376 |
| the dividend | 1,188; 1,511 | 271; 630 | 967; 1,161 | 814; 1,638 |
| the surge, with folding | 613; 1,205 | 903; 1,941 | 854; 1,216 | 1,107; 1,694 |
| 19 cut off | 48; 232 | 496; 2,101 | 330; 1,213 | 267; 1,313 |
| the rest of the surge | 101; 201 | 1,100; 1,998 | 612; 1,023 | 873; 1,559 |
| the backlog | 94; 264 | 898; 2,026 | 520; 903 | 609; 1,353 |
| the whole load | 280; 375 | 845; 1,627 | 618; 947 | 738; 1,342 |

Nobody timed a block during the partition, since none was final by itself. "Never" means not before the machines were given back.

### Where its time goes

**The machines were busy, and the tail never caught up.** In the surge only 17% of the cores were idle. A producer's own computing had a third of them, and moving packets another third.
Over the whole load, half of the producers had the median block 1.5 s after its slot, but 90% only after 43 s. The links were a quarter full.

For six minutes of the backlog, one more sampler looked ten times a second at what the threads that run blocks were doing. The laggards are the 14 producers that had block 950 over 20 s late.

| | The 14 laggards | The other 46 |
| --- | --- | --- |
| a block is on a core or queued for one | 85% | 48% |
| it waits for a read from the disk | 14% | 1% |
| it waits for anything else, such as room for unsaved state | 0.1% | 0.1% |
| there is no block to run | 1% | 51% |
| on a core; queued for one, in ms of every 2 s | 872; 1,372 | 533; 697 |
| withheld by the host | 21% | 13% |
| the disk's operations; MiB a second | 1,624; 91 | 417; 39 |

1. **Execution gets under half a core, even when it is all that matters.** A laggard's blocks are queued for longer than they run, probably behind the tunnel, signatures and checkpoints (R).
2. **Falling behind makes a producer slower.** A laggard moves over twice the bytes on its disk, and some reached its limit of 125 MiB a second. Its file cache has probably turned over (R).
3. **The partition makes the slowest needed.** When 19 were cut off, 9 of the other 41 were already 4 to 42 blocks behind, and nothing was final for 79 s. The killed leader was among the 19 this time. In the first run it was one of the 41.
4. **Nothing lets them catch up.** Capacity follows the 41 fastest, so up to 19 may fall behind without limit. They did from the dividend on, at only 2,000 transactions a second, when the last producer had the median block 27 s late.

### Why a producer stood still

The suspects had been cold reads, and execution waiting for checkpoints. **Both guesses were wrong.** Cold reads slow a laggard, and it hardly ever waited for a checkpoint.

Twelve laggards stopped at block 974, for 25 to 138 s. Later eight stopped at block 1,100, and seven were still there up to 8 minutes later, on an idle chain. They were idle, and had all 59 links.
They were asking for a block that had lost its round, and that starved their requests for the one that had won. That is [F2690](bugs/laggard-fetches-a-lost-block.md).
The third trial's producer probably met the same bug (R), but its logs are gone.

## What stands in the way

| Run | It is | What to change | The measurement |
| --- | --- | --- | --- |
| dividend day | waiting | It is within twice its limit. Get the proposal out ahead of the last batches, and make it one packet | 127 ms for a proposal, against 20 to 30 |
| the fast profile | the tail | Let senders leave a producer that is behind sooner | the last has a block 3.4 s after its slot, and 90% have it after 0.33 |
| a rising rate | busy | Send fewer and larger packets. First measure on machines without tunnels | 45% of the cores move packets at 32,000 a second |
| the large day | busy, and then the tail | Fix F2690. Let a final quorum not depend on the slowest executor, pace long work by the slower producers, and give a laggard's execution its cores | 14 laggards, whose blocks are queued for 1.6 times as long as they run |

These remedies are reasoned, and none was tried. No product code was changed for these runs.
