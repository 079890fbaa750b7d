# The last runs on separate machines before 0.6.0

## The questions

[The last two trials](large-day-with-streaming.md) collapsed in the surge, and were stopped with their balances unchecked. In them the kernel and the machines' tunnels took 37% of each producer's two cores, which a real network would not.
One machine cannot give 60 producers two cores each, or delay their packets. These questions were written before the runs.

1. Does the large day hold when a node has two cores to itself, on a machine of four? If not, does it hold with all four? Operators need to know a size of machine that carries it.
2. What is the large day's p99 on machines of 2 cores, with the release's tuning?
3. Do the whole dividend day and its fast profile hold on ordinary links, also through the slowest producer?
4. What rate do 60 producers of 4 cores hold on fast links?

## The answers

**Machines of 4 cores carry the large day, and machines of 2 do not. Neither meets its p99.** No balance, token, tally or read was wrong in any run.

| The large day | 2 cores | 2 of 4 cores | 4 cores | Required |
| --- | --- | --- | --- | --- |
| the node's build | `77d1d7e5` | `51a5bd76` | `833a86a7` | |
| the p50 | 147 s | 2.5 s | 1.8 s | |
| the p99; the worst 10 s | **400 s; 477 s** | **53 s; 88 s**, with a fault of the bench | **6.9 s; 27 s** | 2.5; 3.5 |
| final a second in the surge | **6,500** | all | all | 10,000 |
| transactions; refusals | 8.4 million; 8.7 million | 7.1 million; 1.1 million | 6.8 million; 14,000 | |
| the dividend lands; it is folded | **175 s**; 573 more | **150 s**; 168 more | **115 s**; about 105 more | 70 |
| the 500,000 released calls have run, once the lock is lifted | 74 s | 57 s | 48 s | |
| the list: its lookups; all of it | 996 s; **1,460 s** | 556 s; **878 s** | 490 s; **750 s** | 180 |
| the new producer votes | **715 s** | **546 s** | **530 s** | 450 |
| reads that were answered | **95%** | **97%** | **95%** | all |
| the longest time without a final block | 12.4 s | 9.4 s | 6.9 s | |
| a producer's most memory; the least free disk | **5.8 to 6.3 GB**; 5.2 GB, beside a copy of 4.6 | **6.0 to 6.4**; 12.1 | **5.5 to 6.4**; 11.1 | 4.5 |
| violations | 0 | 0 | [224](#four-cores) | 0 |
| withheld from the producers, %: the median; the most | 9; 26 | 12; 31 | 8; 57 | |
| the busiest load machine's busiest 20 s; the most that was withheld from one | 51%; 41% | 51%; 33% | 47%; 38% | 50% |

The columns differ in their builds too, so they do not give the gain of the cores alone, or of any one change.
[The dividend days](#the-dividend-days) miss by about as much as before, and [four cores](#the-rate-on-four-cores) carried up to 200,000 transfers a second. The run of 3,000 nodes was not made, since it was to follow a large day that had passed.

## The method

Each figure is from one run, and is measured unless it is marked (R) for reasoned. These are all the runs that were made, by [the recipe](../scenarios/time/README.md). The nodes were release builds.
The producers had [ordinary links](../docs/performance.md#how-to-read-the-table) and AVX-512 IFMA. A fixed loop took them from 85 to 231 ms, and tunnels used their cores. The packet size was set on the route, and a look at one producer's 180 links found 1,448-byte segments and CUBIC.
The followers had 4 cores. They and the load machines had the sites' delays but no loss or cap. Two sets of 60 ran side by side, and may have shared hosts.

The 25 million were loaded once, by `51a5bd76` on the machines of 2 cores with no delays or caps. That took **975 s**, and 1,083 with the tokens. So every large day had that build's contracts, and not those of the release.
No large day had `e5e7d5f0`, which stops long work from speeding up while a needed producer lags.

The machines would not let a process open more than 20,000 files, so 15 of them sent, with 240,000 connections in all. Three more read, one made the list, and one did the long work.
In every large day their reading of blocks lagged by 20 s or more at its p99, which was not traced. That delays their checks, and apart from [one fault](bugs/bench-seat-outlasts-its-member.md) no member. The machine for the long work reported itself as a limit each time.

One machine of 2 cores was lost during the dividend day, with its loaded home. In the second and third large days that producer began from a follower's home, so it also fetched its share of history, at about 20 Mbit/s.

## Two cores to itself

The node was pinned to two of its machine's four cores, with `process.threads=2`. The bench was a development build.
**The chain carried the surge, where the last trials collapsed.** That is not the cores' gain alone, since the bench's members now [wait for a seat](bugs/bench-seat-outlasts-its-member.md) and no longer send copies while they wait for a connection.

**The p99 of 52.7 s is too high by a fault of that bench.** The three sending machines that it touched least had 29 s. They show where the chain itself gave way:

| Phase | Their p99 of each 10 s | What happened |
| --- | --- | --- |
| the surge, with folding and released calls | 3 to 9 s, apart from that fault | Long work took 700 to 880 ms a block at the median producer. For 30 s no block ran in parts, until the waiting calls had run |
| 19 cut off | **41 to 87 s** | Capacity fell from 6 million units to about 1, while folding sped up to 600,000 credits a block |
| the 80 s after it | 12 to 56 s | Up to 24 rounds went by in 10 s, and few blocks ran in parts |
| the steady surge | mostly 3 to 5 s | |

In the surge a producer's threads took these cores: running blocks 0.40 to 0.57, checkpoints 0.13, checking batches 0.12, requests 0.12 to 0.2, the replica 0.08 and the links 0.09. On one that was profiled the tunnel took 0.39.
The profile was flat. Its largest function was the allocator's, with 7% of the time for running blocks.

When half; 90%; all of the producers had a block final, in ms from the slot's start:

| Phase | Seconds | Blocks | The median block | The worst |
| --- | --- | --- | --- | --- |
| before the payout | 93 | 47 | 220; 240; 311 | 1,057; 1,489; 4,189 |
| the dividend | 148 | 74 | 224; 248; 2,050 | 645; 804; 6,793 |
| the surge, with folding and released calls | 125 | 60 | 557; 3,264; 26,807 | 3,995; 9,087; 35,369 |
| 19 cut off | 60 | 30 | 635; 50,479; 75,429 | 2,528; 63,487; 80,547 |
| the 80 s after the cut | 80 | 38 | 1,262; 20,436; 62,810 | 3,971; 38,396; 76,615 |
| the steady surge | 335 | 167 | 439; 696; 3,561 | 4,812; 7,486; 46,405 |
| the list's upload and payment | 312 | 155 | 260; 296; 1,783 | 3,046; 4,826; 10,148 |
| the whole load | 1,153 | 571 | 394; 576; 3,122 | 4,812; 63,487; 80,547 |

The producers' machines, in % of their cores: the mean; the most.

| Phase | computing | sending: the node | the kernel and other programs | withheld by the host | idle for the disk | idle | Mbit/s in | Mbit/s out | disk operations/s | disk MiB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before the payout | 9; 12 | 3; 4 | 9; 12 | 13; 58 | 1; 2 | 66; 86 | 4; 5 | 6; 13 | 226; 509 | 19; 34 |
| the dividend | 17; 23 | 4; 5 | 10; 14 | 12; 46 | 0; 0 | 57; 77 | 8; 8 | 10; 22 | 151; 166 | 13; 14 |
| the surge, with folding and released calls | 24; 30 | 6; 8 | 16; 20 | 15; 54 | 0; 1 | 39; 58 | 20; 20 | 24; 59 | 348; 475 | 17; 30 |
| 19 cut off | 14; 31 | 6; 9 | 13; 22 | 18; 56 | 0; 1 | 48; 89 | 13; 22 | 18; 47 | 192; 350 | 14; 22 |
| the 80 s after the cut | 23; 29 | 6; 9 | 17; 25 | 16; 63 | 0; 1 | 37; 57 | 23; 30 | 28; 67 | 297; 417 | 26; 40 |
| the steady surge | 21; 30 | 6; 8 | 16; 22 | 13; 47 | 1; 2 | 43; 68 | 21; 24 | 28; 63 | 414; 594 | 23; 30 |
| the list's upload and payment | 16; 21 | 3; 5 | 12; 15 | 13; 55 | 1; 1 | 55; 72 | 14; 14 | 17; 28 | 348; 462 | 21; 27 |
| the whole load | 18; 25 | 5; 6 | 13; 17 | 14; 31 | 1; 1 | 50; 67 | 16; 17 | 20; 43 | 320; 427 | 20; 24 |

Running blocks, in ms of every 2 s: the mean; the most.

| Phase | long work | in parts | after the proposal | its two threads on a core | queued for one |
| --- | --- | --- | --- | --- | --- |
| before the payout | 130; 309 | 132; 365 | 28; 114 | 230; 355 | 76; 420 |
| the dividend | 645; 1,291 | 175; 298 | 81; 393 | 780; 1,087 | 876; 2,337 |
| the surge, with folding and released calls | 549; 744 | 308; 435 | 576; 1,876 | 1,013; 1,487 | 999; 1,570 |
| 19 cut off | 372; 1,035 | 221; 435 | 199; 1,031 | 506; 1,340 | 600; 1,730 |
| the 80 s after the cut | 178; 726 | 236; 473 | 782; 1,984 | 837; 1,378 | 843; 1,634 |
| the steady surge | 114; 210 | 644; 994 | 253; 1,231 | 725; 1,320 | 717; 1,496 |
| the list's upload and payment | 588; 1,189 | 220; 311 | 86; 331 | 678; 937 | 324; 918 |
| the whole load | 376; 551 | 341; 454 | 236; 738 | 706; 1,035 | 612; 1,115 |

## Four cores

The node had all four cores, and the first tuning for overload and slow voters. **It carried the day, and missed the p99 through three spells.** No member waited for a connection.

| Phase | The p99 of each 10 s |
| --- | --- |
| before the surge | 2.5 to 3.0 s |
| the surge, with folding and released calls | 2.8 to 3.3 s, and 4.3 with the killed leader |
| 19 cut off, and the 40 s after it | 24 s at first, then 5.2 to 9.2 |
| the steady surge | 2.7 to 3.0 s |
| two bursts of the list's upload | 5.4 to 14 s |

**One producer [stood still](bugs/laggard-stands-still-with-logged-blocks.md),** so the last check, that every node reaches the last block, was stopped. The checks of the balances, the tokens and the tally come before it, and reported no difference.
That gave 20 violations, one for each part. The other 204 were [parked calls](bugs/list-parks-ordinary-calls.md).
The cut came 14 s late. The followers had fetched the state just before the run, and a new binary was copied to every machine during the surge's first two minutes.

When half; 90%; all of the producers had a block final, in ms from the slot's start:

| Phase | Seconds | Blocks | The median block | The worst |
| --- | --- | --- | --- | --- |
| before the payout | 97 | 49 | 212; 254; 329 | 777; 929; 2,862 |
| the dividend | 114 | 57 | 261; 304; 15,819 | 469; 576; 47,442 |
| the surge, with folding and released calls | 135 | 67 | 317; 430; 80,538 | 1,220; 2,076; 87,264 |
| 19 cut off | 60 | 30 | 426; 43,048; 67,403 | 1,205; 61,901; 78,267 |
| the 60 s after the cut | 60 | 30 | 656; 5,728; 50,642 | 2,574; 23,758; 58,504 |
| the steady surge | 234 | 117 | 290; 348; 2,895 | 412; 464; 42,516 |
| the surge and the list's upload | 111 | 52 | 333; 400; 29,938 | 4,199; 6,257; 558,225 |
| the rest of the list | 196 | 99 | 244; 318; never | 2,391; 3,253; never |
| the whole load | 1,007 | 501 | 302; 362; 40,628 | 4,199; 61,901; never |

The producers' machines, in % of their cores: the mean; the most.

| Phase | computing | sending: the node | the kernel and other programs | withheld by the host | idle for the disk | idle | Mbit/s in | Mbit/s out | disk operations/s | disk MiB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before the payout | 8; 14 | 3; 5 | 8; 12 | 13; 58 | 1; 1 | 67; 85 | 5; 18 | 6; 13 | 278; 404 | 21; 27 |
| the dividend | 20; 27 | 4; 6 | 10; 14 | 10; 58 | 0; 1 | 55; 74 | 9; 22 | 11; 28 | 166; 189 | 14; 16 |
| the surge, with folding and released calls | 24; 32 | 7; 9 | 14; 22 | 14; 59 | 1; 1 | 41; 59 | 19; 31 | 24; 56 | 397; 508 | 19; 21 |
| 19 cut off | 12; 22 | 6; 9 | 12; 23 | 12; 56 | 1; 1 | 57; 91 | 14; 32 | 19; 56 | 302; 531 | 11; 19 |
| the 60 s after the cut | 25; 40 | 7; 10 | 17; 25 | 12; 56 | 1; 2 | 38; 58 | 26; 38 | 31; 68 | 413; 594 | 28; 43 |
| the steady surge | 19; 26 | 6; 9 | 14; 20 | 12; 55 | 1; 1 | 48; 67 | 19; 25 | 26; 66 | 445; 552 | 20; 25 |
| the surge and the list's upload | 24; 34 | 7; 10 | 18; 24 | 9; 60 | 1; 1 | 41; 58 | 30; 31 | 37; 79 | 524; 713 | 27; 34 |
| the rest of the list | 18; 30 | 4; 5 | 12; 17 | 8; 58 | 1; 1 | 58; 73 | 14; 15 | 18; 46 | 332; 461 | 21; 27 |
| the whole load | 19; 26 | 5; 7 | 13; 19 | 11; 57 | 1; 1 | 51; 65 | 17; 24 | 22; 44 | 367; 480 | 20; 23 |

Running blocks, in ms of every 2 s: the mean; the most.

| Phase | long work | in parts | after the proposal | its two threads on a core | queued for one |
| --- | --- | --- | --- | --- | --- |
| before the payout | 117; 299 | 114; 411 | 22; 100 | 229; 410 | 32; 281 |
| the dividend | 656; 1,558 | 175; 349 | 64; 436 | 916; 1,258 | 396; 1,487 |
| the surge, with folding and released calls | 526; 859 | 416; 673 | 153; 1,130 | 967; 1,326 | 451; 1,346 |
| 19 cut off | 61; 984 | 313; 844 | 62; 1,016 | 415; 1,158 | 139; 754 |
| the 60 s after the cut | 60; 136 | 228; 432 | 622; 1,921 | 852; 1,538 | 353; 987 |
| the steady surge | 74; 216 | 492; 842 | 87; 1,400 | 616; 1,066 | 223; 953 |
| the surge and the list's upload | 280; 515 | 339; 524 | 412; 1,390 | 916; 1,406 | 334; 902 |
| the rest of the list | 618; 1,259 | 169; 260 | 86; 554 | 833; 1,446 | 129; 400 |
| the whole load | 331; 493 | 303; 497 | 153; 919 | 736; 1,019 | 251; 813 |

## Two cores

This is the day as it is required. The node also let a streamed block take 70% of its slot. The run was not helped, and every check passed.

**It collapsed as before, within 10 s of the landing.** Blocks stopped running in parts, and for 16 minutes hardly any did. Just over half of the slots had a block. It carried 6,500 a second in the surge, and 8,000 while it worked off the backlog.
Six minutes after the surge the backlog was gone, and the p99 was back at 2.6 s at once.

The last trials carried 5,000 a second, and had 15 million refusals before they were stopped. The end of the folding again brought no recovery.
The node got 0.9 of its two cores. The kernel and the tunnel took 0.66, and the host 0.25. Blocks got 0.3, and were queued for a core nearly three times as long as they ran.
The node with two cores to itself used 1.1 to 1.3 and kept up. So what is lacking is about a third of a core, which is less than the tunnel takes (R). Real machines of 2 cores may therefore do better, but none was tried.

The bench's 240,000 connections were all in use during the overload, so later members waited their turn in the bench. That time is in their waits, but the nodes never saw the whole crowd.

When half; 90%; all of the producers had a block final, in ms from the slot's start:

| Phase | Seconds | Blocks | The median block | The worst |
| --- | --- | --- | --- | --- |
| before the payout | 93 | 47 | 226; 284; 354 | 844; 1,122; 2,187 |
| the dividend | 172 | 86 | 228; 290; 3,585 | 1,588; 4,598; 11,430 |
| the surge, with folding and released calls | 120 | 24 | 3,538; 8,715; 19,891 | 8,376; 11,070; 37,845 |
| 19 cut off | 60 | 18 | 3,570; 43,343; 58,896 | 5,680; 61,714; 64,255 |
| the surge, with folding | 420 | 110 | 4,041; 8,728; 42,305 | 8,003; 33,740; 63,429 |
| the backlog | 360 | 120 | 3,409; 6,447; 27,941 | 6,089; 11,034; 43,212 |
| the list | 558 | 276 | 259; 349; 33,274 | 2,446; 4,946; 68,287 |
| the whole load | 1,783 | 681 | 482; 992; 28,584 | 8,376; 61,714; 68,287 |

The producers' machines, in % of their cores: the mean; the most.

| Phase | computing | sending: the node | the kernel and other programs | withheld by the host | idle for the disk | idle | Mbit/s in | Mbit/s out | disk operations/s | disk MiB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before the payout | 17; 23 | 5; 7 | 16; 21 | 11; 52 | 2; 3 | 49; 71 | 5; 18 | 6; 13 | 440; 611 | 31; 37 |
| the dividend | 29; 38 | 7; 9 | 20; 25 | 7; 43 | 1; 1 | 36; 58 | 8; 21 | 10; 22 | 222; 261 | 15; 17 |
| the surge, with folding and released calls | 31; 39 | 13; 16 | 32; 36 | 11; 36 | 0; 1 | 12; 27 | 17; 25 | 21; 40 | 196; 287 | 11; 18 |
| 19 cut off | 22; 43 | 12; 23 | 25; 35 | 9; 51 | 0; 1 | 31; 76 | 11; 24 | 15; 34 | 151; 345 | 9; 18 |
| the surge, with folding | 31; 41 | 12; 14 | 33; 37 | 13; 35 | 0; 1 | 10; 25 | 21; 27 | 26; 46 | 252; 670 | 17; 29 |
| the backlog | 33; 42 | 12; 14 | 33; 36 | 13; 39 | 1; 3 | 8; 24 | 20; 22 | 26; 42 | 447; 1,590 | 26; 44 |
| the list | 26; 36 | 6; 7 | 21; 26 | 9; 40 | 2; 3 | 36; 53 | 10; 11 | 13; 22 | 848; 1,452 | 37; 54 |
| the whole load | 29; 37 | 9; 11 | 27; 30 | 10; 26 | 1; 2 | 23; 36 | 15; 19 | 19; 28 | 478; 853 | 25; 33 |

Running blocks, in ms of every 2 s: the mean; the most.

| Phase | long work | in parts | after the proposal | its two threads on a core | queued for one |
| --- | --- | --- | --- | --- | --- |
| before the payout | 169; 350 | 131; 370 | 29; 80 | 221; 313 | 154; 543 |
| the dividend | 653; 1,175 | 169; 251 | 165; 654 | 645; 871 | 1,227; 2,705 |
| the surge, with folding and released calls | 558; 818 | 6; 18 | 1,094; 1,853 | 724; 968 | 1,557; 1,939 |
| 19 cut off | 311; 832 | 0; 0 | 812; 1,903 | 503; 1,044 | 998; 2,049 |
| the surge, with folding | 245; 401 | 0; 0 | 1,338; 1,992 | 598; 951 | 1,676; 2,168 |
| the backlog | 122; 210 | 29; 56 | 1,423; 2,002 | 594; 926 | 1,655; 2,026 |
| the list | 522; 773 | 277; 423 | 177; 1,330 | 544; 839 | 512; 1,065 |
| the whole load | 366; 500 | 116; 171 | 776; 1,436 | 570; 813 | 1,153; 1,640 |

## The dividend days

Both ran whole on the machines of 2 cores, through all 60 producers, from one load machine of 8 cores that was at most 27% busy. All 400,000 balances were right.

| Run | Build | Transactions | p50 | p99 | The worst 10 s | Required | The payout | Withheld from the producers, %: the median; the most |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `dividend-day.toml` | `51a5bd76` | 3.37 million | 1.47 s | **2.56 s** | **3.08 s** | 2.3; 2.55 | 1,590 s | 10; 50 |
| `dividend-day-fast.toml` | `833a86a7` | 620,000 | 0.61 s | **1.28 s** | 1.91 s | 0.55 | 4.8 s | 7; 52 |

The first had one violation: the lost machine did not reach the last block. So for over half of it 59 producers ran, and 58 while the leader was dead. The tables leave that machine out.
The p99 of each entry node's own members ran from 2.37 to 3.2 s on the first day, and from 0.88 to 2.5 s on the second. When calm, the fast profile had 0.9 to 1.2 s.

**With all members entering through one producer, the fast profile had a p99 of 3.64 s,** a p50 of 0.81 and a worst 10 s of 4.70. The build was `77d1d7e5`, and no check failed. The long waits came while the 50,000 calls were parked, and later windows had 0.9 to 2.2 s.
That producer was chosen as the slowest, since its host had withheld 34% just before. In the run it withheld only 7%, so **this is not the slowest producer's figure.** The load machine was also a limit: it was 60% busy at its busiest, and 1% of its sends were 0.3 s late.
The dividend day with blocks of 2 s was not run through one producer.

The dividend day:

When half; 90%; all of the producers had a block final, in ms from the slot's start:

| Phase | Seconds | Blocks | The median block | The worst |
| --- | --- | --- | --- | --- |
| before the payout | 52 | 26 | 224; 260; 361 | 447; 574; 964 |
| the payout | 1,588 | 794 | 226; 262; 335 | 527; 570; 4,896 |
| after the landing | 33 | 16 | 244; 296; 9,197 | 701; 831; 23,567 |
| the whole load | 1,673 | 836 | 227; 262; 339 | 701; 831; 23,567 |

The producers' machines, in % of their cores: the mean; the most.

| Phase | computing | sending: the node | the kernel and other programs | withheld by the host | idle for the disk | idle | Mbit/s in | Mbit/s out | disk operations/s | disk MiB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before the payout | 12; 16 | 4; 6 | 11; 16 | 15; 60 | 1; 2 | 57; 78 | 3; 3 | 4; 4 | 192; 209 | 21; 21 |
| the payout | 8; 11 | 5; 7 | 11; 14 | 12; 50 | 1; 1 | 62; 77 | 3; 3 | 4; 4 | 136; 144 | 4; 4 |
| after the landing | 12; 19 | 5; 7 | 12; 19 | 17; 59 | 1; 1 | 52; 77 | 4; 5 | 4; 6 | 163; 181 | 5; 10 |
| the whole load | 9; 11 | 5; 7 | 11; 14 | 12; 50 | 1; 1 | 61; 77 | 3; 3 | 4; 4 | 138; 146 | 4; 5 |

Running blocks, in ms of every 2 s: the mean; the most.

| Phase | long work | in parts | after the proposal | its two threads on a core | queued for one |
| --- | --- | --- | --- | --- | --- |
| before the payout | 179; 406 | 50; 147 | 18; 47 | 168; 259 | 80; 278 |
| the payout | 70; 161 | 53; 146 | 12; 30 | 93; 136 | 53; 195 |
| after the landing | 140; 387 | 95; 316 | 36; 143 | 177; 302 | 143; 631 |
| the whole load | 75; 161 | 54; 142 | 13; 31 | 97; 138 | 56; 192 |

The fast profile:

When half; 90%; all of the producers had a block final, in ms from the slot's start:

| Phase | Seconds | Blocks | The median block | The worst |
| --- | --- | --- | --- | --- |
| before the payout | 13 | 43 | 249; 341; 2,106 | 368; 611; 4,560 |
| the payout | 4 | 14 | 246; 356; 4,234 | 280; 545; 5,246 |
| after the landing | 283 | 938 | 227; 274; 427 | 916; 1,171; 22,137 |
| the whole load | 300 | 995 | 228; 276; 444 | 916; 1,171; 22,137 |

The producers' machines, in % of their cores: the mean; the most.

| Phase | computing | sending: the node | the kernel and other programs | withheld by the host | idle for the disk | idle | Mbit/s in | Mbit/s out | disk operations/s | disk MiB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before the payout | 33; 43 | 8; 11 | 21; 31 | 11; 51 | 2; 3 | 24; 48 | 5; 6 | 6; 7 | 468; 560 | 79; 92 |
| the payout | 27; 46 | 10; 14 | 23; 35 | 11; 53 | 1; 2 | 28; 52 | 8; 9 | 8; 11 | 238; 380 | 23; 67 |
| after the landing | 21; 28 | 8; 10 | 20; 28 | 11; 52 | 1; 1 | 38; 53 | 5; 5 | 6; 6 | 250; 272 | 21; 23 |
| the whole load | 22; 28 | 8; 10 | 20; 28 | 11; 52 | 1; 1 | 38; 53 | 5; 5 | 6; 6 | 259; 281 | 23; 24 |

Running blocks, in ms of every 2 s: the mean; the most.

| Phase | long work | in parts | after the proposal | its two threads on a core | queued for one |
| --- | --- | --- | --- | --- | --- |
| before the payout | 832; 1,416 | 10; 34 | 103; 498 | 512; 738 | 444; 1,141 |
| the payout | 642; 1,393 | 50; 117 | 151; 1,122 | 437; 814 | 849; 2,189 |
| after the landing | 423; 796 | 2; 5 | 131; 918 | 321; 501 | 265; 1,190 |
| the whole load | 443; 820 | 3; 6 | 130; 899 | 330; 504 | 280; 1,179 |

## The rate on four cores

The build was `833a86a7`, on fast links with packets of 60 kB and 5 ms of jitter. The scenario was `rising-rate.toml` with `ordinary_units` at 24 million, and with steps of 7,000 at each of six load machines, which had 400,000 accounts each.
All 35.3 million transfers ended, and no check failed.

| Offered, for 40 s | Final a second | The p99 of each 10 s, at any load machine |
| --- | --- | --- |
| 42,000 | all | 2.4 to 2.7 s |
| 84,000 | all | 2.5 to 3.0 s |
| 126,000 | all | 2.7 to **3.3 s** |
| 168,000 | all | **3.1 to 4.4 s** |
| 210,000 | **about 200,000** | 4.9 to 74 s |
| 252,000 | **about 193,000** | 26 to 85 s |

At 200,000 the processors were full. The load machines were 40 to 61% busy at their busiest, and three of them sent late in the overload. Forty seconds do not show that a rate lasts: [120,000 on 2 cores](rate-among-sixty.md#five-minutes-at-120000-a-miss) gave way after two minutes.

When half; 90%; all of the producers had a block final, in ms from the slot's start:

| Phase | Seconds | Blocks | The median block | The worst |
| --- | --- | --- | --- | --- |
| 42,000 | 40 | 20 | 269; 306; 891 | 322; 354; 3,367 |
| 84,000 | 40 | 20 | 362; 402; 1,225 | 429; 552; 2,156 |
| 126,000 | 40 | 20 | 398; 604; 2,187 | 472; 792; 3,246 |
| 168,000 | 40 | 20 | 496; 969; 2,267 | 584; 1,336; 4,197 |
| 210,000 | 40 | 20 | 958; 3,151; 8,084 | 1,244; 3,491; 14,953 |
| 252,000 | 50 | 24 | 1,849; 3,959; 12,448 | 5,882; 8,402; 15,040 |
| the whole load | 250 | 124 | 460; 792; 2,297 | 5,882; 8,402; 15,040 |

The producers' machines, in % of their cores: the mean; the most.

| Phase | computing | sending: the node | the kernel and other programs | withheld by the host | idle for the disk | idle | Mbit/s in | Mbit/s out | disk operations/s | disk MiB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 42,000 | 16; 25 | 4; 6 | 5; 9 | 14; 70 | 0; 1 | 61; 83 | 43; 45 | 44; 73 | 75; 116 | 6; 8 |
| 84,000 | 26; 38 | 5; 8 | 7; 10 | 12; 64 | 0; 1 | 49; 70 | 85; 87 | 85; 147 | 146; 219 | 15; 18 |
| 126,000 | 37; 52 | 7; 10 | 8; 11 | 11; 55 | 1; 1 | 36; 57 | 127; 141 | 127; 238 | 198; 337 | 23; 26 |
| 168,000 | 48; 63 | 9; 11 | 9; 13 | 9; 41 | 1; 1 | 24; 48 | 169; 186 | 169; 403 | 236; 382 | 31; 35 |
| 210,000 | 59; 68 | 11; 18 | 12; 16 | 8; 47 | 0; 1 | 10; 30 | 216; 268 | 214; 585 | 196; 356 | 39; 47 |
| 252,000 | 59; 69 | 12; 37 | 12; 16 | 8; 36 | 0; 1 | 8; 27 | 214; 312 | 207; 504 | 124; 209 | 43; 60 |
| the whole load | 41; 51 | 8; 16 | 9; 12 | 10; 48 | 0; 1 | 31; 48 | 145; 175 | 143; 310 | 161; 228 | 27; 30 |

Running blocks, in ms of every 2 s: the mean; the most.

| Phase | long work | in parts | after the proposal | its two threads on a core | queued for one |
| --- | --- | --- | --- | --- | --- |
| 42,000 | 0; 1 | 229; 686 | 105; 481 | 358; 582 | 74; 680 |
| 84,000 | 0; 2 | 243; 733 | 209; 788 | 442; 737 | 127; 1,058 |
| 126,000 | 0; 5 | 354; 758 | 275; 1,323 | 555; 932 | 266; 1,167 |
| 168,000 | 0; 1 | 468; 942 | 363; 1,067 | 690; 1,147 | 436; 1,334 |
| 210,000 | 0; 1 | 576; 923 | 697; 1,671 | 839; 1,204 | 935; 1,593 |
| 252,000 | 0; 2 | 235; 392 | 1,190; 2,010 | 958; 1,341 | 1,024; 1,613 |
| the whole load | 0; 1 | 346; 578 | 502; 973 | 653; 994 | 499; 1,150 |
