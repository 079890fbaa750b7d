# The large day with streamed blocks

## The question

[The last trial](large-day-on-rules-6.md) had a p99 of 742 s: the cores gave way in the surge, and members who kept changing nodes jammed twelve producers.
Since then blocks run in parts ahead of their proposal, producers send fewer packets, requests give way to blocks, folding is cheaper, and clients stay at a node.

**Where does the large day now stand among 60 producers on ordinary links, and where does its time go?** One machine cannot give 60 producers two cores each, or delay their packets. The question was written before the run.

## The answer

**It still misses by far.** The chain is calm through the dividend. At the landing its blocks become late and stop running in parts, and it never recovers, even once the folding has ended.
[A second run](#a-second-run), with less folding in each block, failed in the same way.

**The run was stopped** 552 s into the surge of 600, with 1.44 million transactions unfinished and later ones not yet sent. The waits count only those that ended, so they are too low, and cannot be set against the last trial's 742 s.
**The balances, the tokens and the tally were not checked.** 10.3 million reads matched the book. The 64 nodes that answered for block 935 had the same root. Three laggards and the newcomer refused to answer.
The bench counted 13 violations. Eleven are the interruption itself, and one is the late newcomer, for which it was given only 240 s. The last is that blocks held 492,000 more transactions than the parts had seen end, which the interruption explains (R).

| | Took | The last trial | Required |
| --- | --- | --- | --- |
| the p99 of each 10 s before the surge | **2.5 to 3.75 s** | 2.55 to 3.4 | 2.5 |
| final a second in the surge | **about 5,000** | 4,300, with help | 10,000 |
| the dividend lands; it is folded | **200 s; about 500 more** | 160; 270 | 70 |
| the 500,000 released calls have run | 152 s | | |
| the list | **75% of its lookups after 545 s** | lookups in 630 s | 180 |
| the new producer votes | **not after 312 s** | 419 | 450 |
| reads that were answered | **96%**, with a p99 of 0.5 s | 86%; 2.2 | all |
| the longest time without a final block | **13.8 s** | 65 | |
| a producer's most memory; the least free disk | **4.7 to 5.1 GB**; 9.8 GB | 5.0 to 6.3; 2.9 | 4.5 |

The machines differ between the trials, so the columns do not give the gain of any one change.

## The method

Each row is one run of a release build, by [the recipe](../scenarios/time/README.md), and none was helped. Figures are measured unless marked (R) for reasoned.
The producers had ordinary links, and CUBIC was checked on each. Their processors had AVX-512 IFMA, and tunnels used their cores. A fixed loop took them from 85 to 331 ms.
The followers had 4 cores. They and the load machines, of 8 cores, had the sites' delays but no loss or cap on what they sent. The load machines kept at most 8,192 closed connections.

The four short runs were of `5d5df0dd`, on a second set of producers, while the first set loaded the 25 million. That took **1,173 s**, with the sites' delays but no loss or caps, and the one producer that was looked at was half idle.
The large day's nodes were then restarted with `5405d052`. Its bench stayed the older one. Its list had a seventh follower to itself. Neither build has [the later change to catching up](packets.md).

| Run | p50 | p99 | The worst 10 s | Required | Violations | Withheld from the producers, %: the median; the most | The busiest load machine's busiest 20 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **the large day, stopped at 847 s** | over 85 s | **over 434 s** | over 522 s | 2.5; 3.5 | [see above](#the-answer) | 14; 37 | **72%** |
| a rehearsal | 2.3 s | **15 s** | 22.5 s | 2.5; 3.5 | 0 | 8; 40 | 33% |
| the same with slots of 500 ms | 8.3 s | **105 s** | 130 s | aim: 1.0 | 0 | 11; 37 | its bench used 3.3 of 8 cores |
| `dividend-day.toml`, its first 150 s | 1.5 s | **2.60 s** | 2.93 s | 2.3; 2.55 | 0 | 9; 37 | 11% |
| `dividend-day-fast.toml`, for 120 s | 0.62 s | **1.57 s** | 2.18 s | 0.55 | 0 | 7; 36 | 16% |

A rehearsal has 1.5 million members, 50 computations, 50,000 waiting calls, a list of 200,000, a surge of 100 s and a cut of 30 s. The last trial's had a p99 of 40 s.
The window of the dividend day ended long before its payout, so no leader was killed in it.

**The bench was a limit in the three runs with a surge.** A member found no connection free 273,000 times in the rehearsal, 338,000 with short slots, and 44 million on the large day, once the backlog was larger than its 96,000 connections.
Its six sending machines were then 30 to 41% busy over the run, but 61 to 72% at their busiest, and their hosts withheld 8 to 37%. Before the landing no load machine was over 15% busy.

## The large day's tables

The dividend began at 95 s and landed at 295 s. A leader was killed at 299 s, 19 were cut off at 415 s, and the newcomer began at 535 s. *Never* means not before the run was stopped.

When half; 90%; all of the producers had a block final, in ms from the slot's start:

| Phase | Seconds | Blocks | The median block | The worst |
| --- | --- | --- | --- | --- |
| before the payout | 95 | 48 | 242; 301; 419 | 992; 1,671; 3,962 |
| the dividend | 200 | 100 | 265; 333; 7,161 | 710; 4,656; 17,918 |
| the surge, with folding and released calls | 120 | 25 | 4,515; 11,217; 56,995 | 8,075; 64,137; 128,228 |
| 19 cut off | 60 | 15 | 4,051; 49,099; 158,294 | 7,179; 66,293; 165,988 |
| the surge, with folding | 335 | 105 | 3,605; 11,941; 153,224 | 6,177; 39,869; never |
| the surge, folded | 38 | 13 | 3,432; 6,949; never | 4,744; never; never |
| the whole load | 848 | 306 | 2,212; 5,240; 46,365 | 8,075; never; never |

The producers' machines, in % of their cores: the mean; the most.

| Phase | computing | sending: the node | the kernel and other programs | withheld by the host | idle for the disk | idle | Mbit/s in | Mbit/s out | disk operations/s | disk MiB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before the payout | 13; 22 | 5; 8 | 12; 20 | 20; 58 | 3; 10 | 48; 69 | 4; 5 | 6; 12 | 240; 792 | 18; 48 |
| the dividend | 27; 42 | 6; 9 | 15; 23 | 14; 44 | 2; 4 | 36; 56 | 7; 8 | 9; 19 | 559; 652 | 32; 37 |
| the surge, with folding and released calls | 29; 34 | 13; 15 | 30; 37 | 17; 50 | 0; 1 | 10; 23 | 15; 17 | 17; 30 | 300; 353 | 13; 20 |
| 19 cut off | 20; 34 | 11; 18 | 22; 36 | 15; 53 | 0; 1 | 32; 94 | 10; 17 | 11; 35 | 220; 357 | 11; 19 |
| the surge, with folding | 30; 36 | 15; 18 | 32; 37 | 16; 42 | 0; 1 | 8; 19 | 20; 22 | 23; 47 | 396; 874 | 20; 36 |
| the surge, folded | 29; 44 | 14; 18 | 34; 41 | 18; 52 | 0; 2 | 5; 18 | 19; 24 | 23; 46 | 488; 1,426 | 22; 54 |
| the whole load | 26; 32 | 11; 13 | 25; 30 | 16; 37 | 1; 2 | 21; 34 | 14; 16 | 16; 29 | 395; 601 | 21; 27 |

Running blocks, in ms of every 2 s: the mean; the most.

| Phase | long work | in parts | after the proposal | its two threads on a core | queued for one |
| --- | --- | --- | --- | --- | --- |
| before the payout | 157; 376 | 153; 475 | 32; 142 | 210; 381 | 157; 622 |
| the dividend | 643; 1,208 | 192; 294 | 103; 470 | 589; 955 | 1,108; 2,371 |
| the surge, with folding and released calls | 629; 924 | 3; 10 | 1,078; 1,937 | 668; 805 | 1,556; 1,942 |
| 19 cut off | 360; 865 | 6; 26 | 744; 2,086 | 437; 928 | 949; 1,899 |
| the surge, with folding | 275; 540 | 5; 19 | 1,328; 2,026 | 562; 782 | 1,652; 2,134 |
| the surge, folded | 224; 438 | 0; 0 | 1,397; 2,110 | 491; 1,123 | 1,697; 2,223 |
| the whole load | 402; 587 | 65; 124 | 819; 1,365 | 532; 721 | 1,293; 1,837 |

## What gave way

**1. The landing.** From then on every block folded 130,000 to 180,000 credits, and soon also ran about 19,500 released calls, however late the chain was.
On one producer that took 0.9 to 1.4 s a block with folding alone, and 2.6 to 3.1 s with the calls. Its threads were queued for a core over twice as long as they ran.
So the long work had not ended when the proposal came, and no part ran ahead. On average the proposal then came after 1.7 s, execution took 1.2 and the first votes 0.8. Rounds failed, and 25 blocks were made in 60 slots.
What was cut was the members' capacity, from 10 million units to between 1 and 3.

**2. The overload then kept itself going.** Nodes refused 15.5 million times. Requests and new connections took a quarter of a core, and the kernel and the tunnels two thirds of one. Blocks got about 0.27.
The first guess was that the chain would recover once nothing was left to fold. In the 38 s that were seen of that, no block ran in parts, and blocks were still 3.4 s late.
The slowest 1% spent 168 s before a block and 291 s hearing their result. The bench's full connections are in both figures.

**Finality held through the cut,** where the last trial's stopped for 65 s. No block was invalid.

**The calm chain misses too.** At 2,000 a second the p99 is 2.52 to 2.7 s, in the rehearsal and on the dividend day alike. The slowest 1% just miss a block.
On the dividend day they spent 1,854 ms on the slot, 320 on spreading, 361 on consensus and 199 on the rest. A proposal took 129 ms to arrive on average, where a packet takes 45 at most.

**The rehearsal carried its 10,000 a second,** since it has little to fold. No nodes were jammed.

| Its phase | The p99 of each 10 s | Blocks that ran in parts, of 0.5 a second | Execution after the proposal |
| --- | --- | --- | --- |
| calm | 2.6 s | 0.33 | 66 ms |
| the steady surge | 2.9 to 4.1 s | 0.45 to 0.48 | 176 to 224 ms |
| the surge's last 10 s before the cut, and the cut | 11.5 to 21.8 s | 0.13 | 578 ms |
| the 20 s after it | 16 to 19 s | 0.16 to 0.21 | 158 to 265 ms |

Its slowest 1% spent 4.8 s on admission, 5.3 on spreading, 5.0 on consensus and 2.8 on hearing the result. After the cut, 9.1 s passed without a block, and 14 of 18 rounds failed.
The first guess was that the returning producers took their turns while behind. That was wrong: the failed rounds were those of producers that had not been cut off. So the traffic for catching up is the suspect.
In each rehearsal an honest leader proposed one invalid block, which cost a round. `5405d052` mends that.

**Short slots lose.** In the surge a round took about 750 ms, so 13 slots of 20 had a block. Capacity fell to 0.6 million units, and nodes refused 4.1 million times. Members who were refused once had a p99 of 112 s, against 20 s for the others.

**The fast profile** had a p99 of 0.86 to 1.1 s even when calm. Spreading took 222 ms of that on average, the slot 251, the proposal 79 and the votes 129.

## What to change

Only the first was tried, in part, in [a second run](#a-second-run). It did not help.

| Change | The measurement |
| --- | --- |
| When blocks are late, cut folding and released calls first, and the members' capacity last | they took 1 to 3 s of each block, while capacity fell from 10 million units to 1 or 2 |
| Let a block run in parts while its long work is unfinished, or bound that work to a part of the slot | under 0.02 blocks a second ran in parts after the landing, and 0.47 before |
| Let a refused member wait at the node, in order | 15.5 million refusals, and no recovery when the folding had ended |
| Give the dividend's steps more of the idle cores | 1.75 million units a block, with about 40% idle |
| Shorten spreading and the proposal's way | together 290 ms on the calm dividend day, which misses by 300 |
| Rehearse with all 25 million | the rehearsal did not show what gave way first |

## A second run

**Does the day hold once a block need fold and release less?** The question was written before the run.

**No.** The nodes were of `f27b3fd8`, which has [lower floors](../experiments/lower-floors/README.md) and the change to catching up. The floors were then taken out.
The members were loaded in 927 s by `5405d052`, with no delays or caps, and the bench stayed that build. The machines were others: only 8 of the 60 producers had AVX-512 IFMA, and their hosts withheld 3 to 8%. So the two runs do not give the floors' own effect on the wait.

The load was set to end at 900 s, after 375 s of the surge, and **the run was stopped** at 990 s with 1.39 million transactions unfinished. **The balances were again not checked.** The 66 nodes that answered for block 990 had the same root.
Two of the three reading parts left no record, because they gave up on a full node when they announced their end. The third's 2.3 million reads matched the book, and 9% more went unanswered.
Besides the interruption there was one violation: no node would take one transaction of the list's part. The waits were added up from the six senders' records. Those machines were 67 to 77% busy at their busiest.

| | The second run | The first |
| --- | --- | --- |
| the p99; the worst 10 s, of those that ended | **over 350 s; over 413 s** | over 434; over 522 |
| the p99 of each 10 s: before the dividend; during it | 2.43 to **2.54 s**; 2.5 to **4.1 s** | 2.5 to 3.4; 2.6 to 3.75 |
| the dividend begins, once the 499 computations are live | **408 s**, since one started in each block | 95 |
| it lands | **124 s** | 200 |
| a block in the surge folds; releases | 47,000; 4,750 | 130,000 to 180,000; 19,500 |
| the 500,000 released calls have run | **393 s** | 152 |
| folded at the end | 7 of 25 million, in 465 s | all, in about 500 s |
| ended a second in the surge; refusals | **about 5,000**; 15.0 million | about 5,000; 15.5 million |
| the list's lookups | **35% after 370 s** | 75% after 545 |
| the new producer votes | not after 218 s | not after 312 |
| the longest time without a final block | **11.1 s** | 13.8 |
| a producer's most memory | 4.5 to **5.3 GB** | 4.7 to 5.1 |

The surge began at 525 s. The first part saw the landing 6 s later, and the phases and faults are timed from that. 19 were cut off at 651 s, and the newcomer began at 772 s.

When half; 90%; all of the producers had a block final, in ms from the slot's start:

| Phase | Seconds | Blocks | The median block | The worst |
| --- | --- | --- | --- | --- |
| before the payout | 408 | 204 | 207; 227; 267 | 440; 476; 979 |
| the dividend | 123 | 62 | 251; 270; 715 | 4,745; 7,105; 49,923 |
| the surge | 120 | 32 | 3,401; 6,089; 19,690 | 5,654; 62,567; 62,984 |
| 19 cut off | 60 | 20 | 3,468; 45,745; 62,257 | 5,019; 63,789; 68,245 |
| after the cut | 279 | 79 | 3,637; 11,899; 31,021 | 6,305; never; never |
| the whole load | 990 | 397 | 242; 266; 321 | 6,305; never; never |

The producers' machines, in % of their cores: the mean; the most.

| Phase | computing | sending: the node | the kernel and other programs | withheld by the host | idle for the disk | idle | Mbit/s in | Mbit/s out | disk operations/s | disk MiB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before the payout | 11; 16 | 4; 6 | 13; 17 | 0; 6 | 2; 2 | 69; 77 | 4; 5 | 6; 12 | 172; 192 | 9; 10 |
| the dividend | 36; 47 | 6; 8 | 19; 24 | 2; 8 | 1; 1 | 35; 52 | 10; 11 | 11; 25 | 259; 284 | 18; 19 |
| the surge | 31; 42 | 12; 14 | 37; 39 | 11; 15 | 0; 3 | 8; 28 | 20; 22 | 23; 41 | 224; 720 | 13; 36 |
| 19 cut off | 20; 37 | 9; 15 | 26; 40 | 7; 15 | 0; 1 | 36; 94 | 12; 19 | 15; 36 | 131; 314 | 10; 17 |
| after the cut | 29; 36 | 13; 16 | 38; 41 | 12; 15 | 0; 1 | 7; 24 | 20; 22 | 23; 39 | 262; 590 | 16; 28 |
| the whole load | 22; 30 | 8; 10 | 25; 29 | 6; 8 | 1; 1 | 38; 52 | 12; 13 | 14; 24 | 212; 301 | 13; 16 |

Running blocks, in ms of every 2 s: the mean; the most.

| Phase | long work | in parts | after the proposal | its two threads on a core | queued for one |
| --- | --- | --- | --- | --- | --- |
| before the payout | 55; 102 | 84; 153 | 13; 27 | 138; 231 | 37; 87 |
| the dividend | 750; 1,112 | 188; 278 | 110; 374 | 804; 1,077 | 1,180; 2,125 |
| the surge | 318; 459 | 40; 101 | 1,245; 1,977 | 516; 886 | 1,645; 2,037 |
| 19 cut off | 267; 780 | 0; 0 | 693; 1,923 | 325; 758 | 963; 2,205 |
| after the cut | 251; 440 | 0; 0 | 1,345; 2,006 | 490; 811 | 1,674; 2,107 |
| the whole load | 242; 331 | 63; 98 | 590; 976 | 377; 608 | 891; 1,228 |

**So the guess that long work alone tips the chain over was wrong.** It took half as long as in the first run, and blocks still stopped running in parts within seconds.
In the surge the kernel, the tunnels and the host took about half of the cores. Requests and new connections took 0.19 of a core, checking batches 0.14, and blocks only 0.26, while those were queued three times as long.
A proposal came after 1.2 s on average, execution took 1.1 and the first votes 1.0. In neither run did a chain that was late go back to running parts.
The next things to try are a way back to running parts, and refusals that cost less. A trial without tunnels would show how much of this is the machines'.
Both runs also came before [the window was mended for a slow producer](slow-checks-are-no-queue.md), which may have added to the refusals (R).
