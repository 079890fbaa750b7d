# The last runs on separate machines before 0.6.0

## The questions

[The last two trials](large-day-with-streaming.md) collapsed in the surge, and were stopped with their balances unchecked. In them the kernel and the machines' tunnels took 37% of each producer's two cores, which a real network would not.
One machine cannot give 60 producers two cores each, or delay their packets. These questions were written before the runs.

1. Does the large day hold when a node has two cores to itself, on a machine of four? If not, does it hold with all four? Operators need to know a size of machine that carries it.
2. What is the large day's p99 on machines of 2 cores, with the release's tuning?
3. Do the whole dividend day and its fast profile hold on ordinary links, also through the slowest producer?
4. What rate do 60 producers of 4 cores hold on fast links?

## Two cores to itself

The node was that of `51a5bd76`, pinned to two of a machine's four cores. The day ran to its end, and no check failed. **The chain no longer collapsed, but the p99 was 52.7 s,** partly through [a fault of the bench](bugs/bench-seat-outlasts-its-member.md).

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
