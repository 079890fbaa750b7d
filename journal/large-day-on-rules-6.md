# The large day on rules 6

## The question

[The last trial](where-the-time-goes.md#the-large-day) missed by far, and its one load machine was among the limits.
Since then [F2690](bugs/laggard-fetches-a-lost-block.md) has been fixed, producers vote on a majority's root, [long work is paced](one-budget-for-long-work.md), and nodes queue requests by class.
The bench is now [spread over machines](real-members.md), and members have connections of their own.

**Where does the large day now stand on ordinary links, and where does its time go?** One machine cannot give 60 producers two cores each, or delay their packets. The question was written before the run.

## The answer

**It still misses by far, and its p99 is worse than before.** The dividend is now calm. The surge overloads the producers within 30 s, and then members who keep changing nodes jam twelve of them.

**No answer was wrong.** All 25 million balances, the tokens, the tally and 10.4 million reads matched the book. All 7.1 million transactions ended, and in the end all 67 nodes had the same root.
The bench counted 313 violations. 272 ordinary calls were parked before they ran, starting in the load's first block. The other 41 are nodes that a part did not see reach its last block within a minute.
For 1,611 transactions that ended, the member was not told the outcome.

| | Took | The last trial | Target | Limit (R) |
| --- | --- | --- | --- | --- |
| the p99; the worst 10 s | **742 s; 787 s**, with help | 510; 655 | 2.5; 3.5 | 2.13; 2.38 |
| the p99 of each 10 s before the surge | **2.55 to 3.4 s** | 2.5 to 4.8 | 2.5 | 2.13 |
| final a second in the surge | **4,300**, and 6,700 before the cut | about 7,000 | 10,000 | |
| the dividend lands; it is folded | **160 s; 270 more** | 145; 91 | 90; 60 | 13; 11 |
| 90% have the median block of the dividend | 447 ms | 2,295 | | 125 |
| the list | **unfinished.** Its lookups took 630 s, and 6% was uploaded | 39% of the lookups | 300 s | |
| the new producer votes | 419 s | 751 | 600 | |
| reads that were answered | **86%**, with a p99 of 2.2 s | 91% | all | |
| the longest time without a final block | **65 s** | 79 | | |
| a producer's most memory; the least free disk | **5.0 to 6.3 GB**; 2.9 GB | 4.7 to 5.7; 1.6 | 5 | |

The two trials differ in their machines and in their load, which was then lists of 20. So the columns do not give the gain of any one change.

## The method

It is one run of a release build of `750af1ec`, by [the recipe](../scenarios/time/README.md). Figures are measured unless marked (R) for reasoned.
The scenario had its full size, with `--duration 19m`, a patience of 12 minutes and three reading parts. The members were loaded in 829 s, before the links and disks were slowed, and the nodes were not restarted.

The producers had ordinary links, and CUBIC was checked on each. A fixed loop took them from 73 to 193 ms. Their hosts withheld 10% on average and 31% at most, and tunnels used their cores.
The six followers had 4 cores. They and the ten load machines, of 6 or 8 cores, had the sites' delays but no loss or cap on what they sent.

**The load machines were not all under half busy.** The six that sent were 43 to 50% busy before the cut, and 65 to 77% from then until 594 s, mostly in the kernel. Their hosts withheld 3 to 21%.
From early in the surge all their 96,000 connections were in use. One reader had up to 52% withheld. It missed 1.5 million reads, where the other two missed 1 and 3%.

**The run was helped five times,** or it would not have reached its checks. The surge's waits would otherwise be longer.

| At | What was done | What followed |
| --- | --- | --- |
| 594 s | The load machines kept fewer closed connections | They were 45 to 55% busy, and the jam stayed |
| 853 s, after the surge | The senders were paused for 35 s | The laggards caught up within 90 s, and the jam came back at once |
| 975 s | Each sending machine's node addresses were shuffled, so that they no longer shared fallbacks | From 300 to 7,000 final a second |
| 1,168 s, after the load | Links and disks were no longer slowed | About 11,000 a second |
| 1,351 s | Senders were pointed away from the laggards | The last members ended |

## The tables

The dividend began at 89 s and landed at 249 s. A leader was killed then, 19 were cut off at 369 s, and the newcomer began at 490 s.

When half; 90%; all of the producers had a block final, in ms from the slot's start:

| Phase | Seconds | Blocks | The median block | The worst |
| --- | --- | --- | --- | --- |
| before the payout | 89 | 45 | 315; 352; 490 | 480; 577; 773 |
| the dividend | 160 | 80 | 402; 447; 4,415 | 2,195; 3,251; 36,006 |
| the surge, with folding | 120 | 49 | 2,864; 11,366; 34,782 | 4,473; 61,340; 61,401 |
| 19 cut off | 60 | 23 | 40,377; 46,769; 53,767 | 62,725; 69,117; 76,115 |
| the rest of the surge | 424 | 212 | 567; 5,412; 80,478 | 3,806; 23,567; 138,891 |
| the jam | 122 | 61 | 284; 383; 7,054 | 559; 1,570; 48,118 |
| the backlog, spread by hand | 166 | 81 | 1,741; 19,088; 104,571 | 3,810; 44,853; 121,693 |
| the whole load | 1,141 | 551 | 586; 3,577; 52,423 | 62,725; 69,117; 138,891 |

The producers' machines, in % of their cores: the mean; the most.

| Phase | computing | sending: the node | the kernel and other programs | withheld by the host | idle for the disk | idle | Mbit/s in | Mbit/s out | disk operations/s | disk MiB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before the payout | 10; 14 | 4; 6 | 13; 18 | 9; 48 | 3; 4 | 60; 71 | 4; 5 | 6; 12 | 190; 214 | 17; 18 |
| the dividend | 25; 31 | 6; 8 | 17; 22 | 7; 26 | 3; 4 | 42; 57 | 8; 9 | 10; 23 | 455; 504 | 32; 34 |
| the surge, with folding | 29; 38 | 13; 20 | 32; 41 | 11; 33 | 1; 3 | 14; 29 | 20; 29 | 24; 46 | 370; 623 | 26; 43 |
| 19 cut off | 15; 33 | 8; 26 | 17; 36 | 10; 43 | 1; 16 | 48; 92 | 6; 17 | 8; 32 | 237; 1,882 | 16; 77 |
| the rest of the surge | 18; 23 | 9; 22 | 25; 44 | 9; 39 | 2; 3 | 37; 54 | 13; 37 | 15; 38 | 453; 1,077 | 26; 55 |
| the jam | 9; 26 | 5; 18 | 18; 41 | 11; 49 | 1; 3 | 56; 77 | 8; 44 | 7; 24 | 289; 1,175 | 17; 58 |
| the backlog, spread by hand | 26; 32 | 14; 21 | 32; 38 | 12; 38 | 2; 14 | 14; 38 | 21; 29 | 24; 48 | 760; 2,166 | 43; 124 |
| the whole load | 20; 26 | 9; 17 | 23; 35 | 10; 31 | 2; 4 | 36; 50 | 12; 27 | 15; 29 | 440; 874 | 27; 51 |

Running blocks, in ms of every 2 s: the mean; the most.

| Phase | ahead of the slot | after the proposal | its two threads on a core | queued for one |
| --- | --- | --- | --- | --- |
| before the payout | 97; 211 | 86; 229 | 131; 189 | 57; 226 |
| the dividend | 715; 1,098 | 180; 295 | 608; 755 | 466; 921 |
| the surge, with folding | 491; 817 | 1,032; 1,988 | 629; 997 | 1,304; 1,883 |
| 19 cut off | 318; 1,006 | 320; 2,127 | 296; 768 | 561; 2,159 |
| the rest of the surge | 176; 323 | 546; 1,933 | 315; 534 | 592; 2,262 |
| the jam | 118; 368 | 157; 1,601 | 115; 531 | 141; 1,247 |
| the backlog, spread by hand | 130; 289 | 1,224; 1,962 | 505; 705 | 1,120; 2,015 |
| the whole load | 273; 430 | 555; 1,414 | 380; 562 | 634; 1,536 |

The phase called the jam is the two minutes after the surge. It had built up since about 310 s.

## What gave way, in order

**1. The cores, in the surge's first 30 s.** Before it, 490,000 transactions had a p99 of 3.0 s, and 90% of the producers kept up. Then came 10,000 a second, folding and the release of 500,000 calls.
Only 14% of the cores were idle. The node's sending, the kernel and the tunnels took 45%, and computing 29%. Blocks were queued for a core twice as long as they ran.
Capacity counts that time, so it fell from 24 million units to about 2 million, and 6,700 a second became final. The links were a fifth full.
The backlog shows the same ceiling without folding or a jam: 7,000 a second, with 14% idle.

**2. Members who change nodes.** In the bench a member knows their own node and every eleventh after it, so the nodes form rings of six.
A producer that lags now fails its health check, and a client moves to any node that seems better. Each move drops the connection and sends the transaction again, which makes the next node lag (R).
Clients also leave a node that answers late, so how much the new health rule adds was not measured.
By 366 s the eleven producers that were over three blocks behind all lay in two rings: 1, 12, 23, 34, 45, 56 and 4, 15, 26, 37, 48, 59. Their fixed loops were ordinary, at 104 to 166 ms. Their hosts withheld 7 to 19%, a little more than most.

| From 720 to 850 s, at each producer | The first ring | The 48 outside both |
| --- | --- | --- |
| packets received a second | 32,700 | 2,000 |
| the threads for requests, in ms of a core each second | 301 | 29 |
| blocks on a core; queued for one, in ms each second | 186; 1,148 | 81; 45 |
| idle | 2% | 55% |

The second ring recovered by about 720 s, and the first never did. Its members came to hold nearly all of the bench's connections, and each sending machine opened up to 7,000 a second.
So the chain fell to **300 a second while most producers were half idle**, and stayed there after the surge had ended.

Part of that is the bench's doing. Many members share the same six nodes, those of one node and machine move together, and stuck members use up the connections of all the others.
Real members would not starve strangers so, but a cooperative that gives everyone the same few addresses could meet the same jam (R).

**3. Finality, while 19 were cut off.** All 41 others were needed. Producers 4, 26 and 34, of those rings, were 13 to 19 blocks behind, and a producer votes at most 8 ahead of its own execution.
Blocks were confirmed, at most 9.8 s apart, but none was final for 65 s. So voting on a majority's root did not carry this fault.

## The rehearsals

One on a single machine had four producers and 300,000 members, with a paused node in place of the cut. It had no violation.

One on these machines ran `9fb68254`, from before the changes to voting and pacing. It had 1.5 million members, 50 computations, a surge of 100 s and a cut of 30 s.
Blocks stayed final through the cut, and about 10,000 a second became final before it. Its p99 was 40 s, and 4 to 10 s in the surge before the cut.
Its one violation was that the bench did not hear the newcomer, which had the others' root. That node was not ready while it rebuilt its share of history, and the bench listens only to ready nodes.

## What to change

None of these was tried.

| Change | The measurement |
| --- | --- |
| Let a client stay when every node lags, move less often, and keep a held request open | 32,700 packets a second at a node that accepts 31 transactions |
| Give blocks their cores before requests | blocks are queued for 2 to 6 times as long as they run |
| Make a member's payment cost fewer packets. First measure without tunnels | 45% of the cores at 7,000 a second |
| Draw each member's fallbacks at random in the bench, and bound connections for each node | one ring stopped all the load |
| Let the dividend use more of the idle cores | it took 160 s with 42% idle |
