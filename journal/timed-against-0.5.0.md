# Timed against 0.5.0

## The problem

The gains of [streaming](streaming.md), [fewer packets](packets.md) and [cheaper blocks](cheaper-blocks.md) rested on single runs of development builds on a crowded machine. Streaming had once cost the peak rate a quarter.

## The method

Release builds of 0.5.0 (`3d28b970`) and of `1080edb1` ran in turn, three times each, with no warm-up and with the bench of `1080edb1`. Later, `9deb5909` was timed [in three trials](#again-after-the-fix-for-a-slow-voter), and `e5e7d5f0` [in all](#the-last-timing-before-060).
The machine had 32 virtual cores of an AMD EPYC (family 25, model 1), **without AVX-512 IFMA**. Homes were on its disk. No run that ended had a wrong answer or a parked call.

Each trial is `scenarios/quick TRIAL NODE --bench BENCH`. Up to four ran side by side under `taskset`, each node on 2 cores of its own. To fit that, they were changed:

| Trial | `--change` | The bench's cores |
| --- | --- | --- |
| `day` | | 3 |
| `voters`, `slow-voter`, `slow-entrance` | 30 s, not 50 | 2 |
| `lone`, `lone-peak`, `reads`, `full-blocks`, `crowd` | 20 s, not 30 | 3 |
| `peak` on 2 cores; on 8 | 200,000; 350,000 offered a second, not 550,000 | 8; 7 |

A rate is that of the second 10 s, and in the trials of 30 s also of the third.

**Only the first pair of runs was quiet.** The host had other tenants. In the three runs of 223 s, the cores waited for it 1, 77 and 14 s in all under 0.5.0, and 1, 110 and 98 s under the new build.

## Every run

A bold figure misses what is required.

| Trial | Figure | 0.5.0 | `1080edb1` | Required |
| --- | --- | --- | --- | --- |
| `day` | p99, s | 2.38, 2.38, 2.36 | 2.12, 2.18, **2.27** | 2.25, with 25 times the members |
| | worst 10 s | 2.51, 2.49, 2.54 | 2.33, 2.43, 2.53 | 2.6, likewise |
| | the dividend lands, s | 5.6, 5.5, 5.7 | 3.6, 3.5, 3.5 | |
| | the list's upload, s | 5.1, 7.0, 5.0 | 7.2, 8.8, 8.3 | |
| | cores | 0.68, 0.63, 0.66 | 0.66, 0.77, 0.83 | |
| | memory, MB | 1,106, 1,081, 1,054 | 1,064, 995, 1,010 | |
| | final a second, none being refused | 9,137, 9,136, 9,137 | 8,244, 8,245, 8,244 | |
| `voters` | p99, s | 2.29, 2.26, 2.29 | 2.11, 2.11, 2.12 | |
| `slow-voter` | p99, s | 3.09, 3.83, 3.13 | **18.1, 29.0, 29.0** | |
| | against `voters` | 1.3, 1.7, 1.4 | **8.6, 13.7, 13.7** | 1.1 |
| | the admitted's p99, s | 3.09, 3.83, 3.13 | 2.91, 3.83, 3.51 | |
| | final a second, of 8,000 | 7,990, 7,989, 7,988 | 7,502, 6,144, 5,624 | |
| | refusals | none | 391,199, 1,050,770, 1,175,000 | |
| `slow-entrance` | its senders' p99 against `voters` | no report | no report | 1.5 |
| `lone` | the node's µs for each | 358, 323, 351 | **206, 207, 263** | 200 |
| | p99, ms | 383, 373, 395 | 320, 320, 329 | |
| `lone-peak` | final a second, of 10,000 | 1,069, 1,471, 1,024 † | 9,896, 9,887, **8,060** † | 10,000 |
| | p99, s | 32.2, 29.7, 27.9 | 0.49, 0.64, 3.67 | |
| `reads` | answered a second, of 25,000 | 13,222, 8,854, 15,195 † | 24,766, **24,295, 22,411** | 25,000 |
| | the payments' p99, s | 35.8, 34.3, 40.1 | 0.36, 0.42, 0.50 | |
| `full-blocks` | final a second, in full blocks | 5,725, 5,755, 5,770 | 5,775, 5,780, 5,779 | 90% of 5,700 |
| | the admitted's p99, s | 5.11, 5.10, 5.11 | 5.36, 5.36, 5.35 | 6 |
| | their median, s | 2.72, 2.73, 2.73 | 3.59, 3.60, 3.58 | |
| `crowd` | final a second, of 30,000 | 851, 817, 1,133 † | 15,840, 9,238, 8,759 † | 90% of what the node holds |
| | the admitted's p99, s | 28.3, 30.4, 27.1 | **2.58, 6.17, 13.8** | 2 |
| `peak`, 2 cores | final a second | 76,200, 79,300, 76,750 | **77,315, 61,765, 58,325** | 130,000 with IFMA |
| | the admitted's p99, s | 2.73, 2.62, 2.71 | 2.70, 2.77, 2.64 | |
| `peak`, 8 cores | final a second | 205,520, 226,810, 202,425 † | **209,755, 240,470, 216,305** † | 400,000 with IFMA |
| | the admitted's p99, s | 9.74, 4.07, 8.43 | 3.88, 3.34, 5.53 | |

† The bench said that it was a limit, being late, busy or out of connections. For the new build in `lone-peak` that was the third run only. It also said so in that build's last two runs of `peak` on 2 cores, where it was 154 and 176 ms late at p99.
In the new build's last two runs of `crowd` it was 3.5 and 6.2 s late, which is part of those waits.

## What it shows

- **A slow voter that finality needs now costs far more than in 0.5.0**, in all three pairs, the quiet one too. The chain refuses a load that 0.5.0 carries, and the long waits are those of the refused. The cause was not traced. [Vouching](vouching.md#the-figures) had 2.3 s in one run, before streaming. It names two suspects: a laggard whose claim of capacity stays low, which once gave 15 s, and flow control that waits for its acknowledgements.
- Without a slow voter, the p99 of `day` and `voters` fell by 0.09 to 0.26 s in every pair.
- **Whether the peak rate on 2 cores has fallen is not settled.** The quiet pair is equal. The other two are 22 and 24% lower, in runs that waited long for the host, as their `crowd` also shows. But 0.5.0 lost nothing in its one such run. On 8 cores the ranges overlap, and the bench was late.
- The admitted wait longer when blocks are full. [Admitting again at once](request-queues.md#each-later-change) is known to cost about that much.
- The slower upload of the list was not traced. Nor was the lower rate in `day`, whose surge begins when the dividend lands and so falls differently among the windows.

## A wrong guess

The three trials of seven producers were given 222 s together, at about 60 s each. They take 76 s, so `slow-entrance` was cut off in all six runs. An earlier comparison is in [real-members](real-members.md#the-figures-of-050), where it was worse than 0.5.0.

## Again, after the fix for a slow voter

`9deb5909` has [the fix](slow-checks-are-no-queue.md). It was timed against 0.5.0 in the same way, with its own bench, on the same kind of processor.
The three trials ran side by side, and the bench of `peak` had 6 cores, not 8. No run had a wrong answer or a parked call.
The cores waited for the host 2, 10 and **95** s in all under 0.5.0, and 15, 5 and 13 s under the new build, in runs of about 77 s.

| Trial | Figure | 0.5.0 | `9deb5909` |
| --- | --- | --- | --- |
| `slow-voter` | p99, s | 3.38, 3.11, 5.73 | **6.32, 6.05, 11.6** |
| | the admitted's p99, s | 3.38, 3.11, 5.73 | 4.79, 5.16, 4.61 |
| | final a second, of 8,000 | 7,992, 7,990, 7,452 | 8,728, 7,075, 7,771 |
| | refusals | 0, 0, 1,579 | 161,702, 207,293, 279,272 |
| `slow-entrance` | its senders' p99, s | 3.83, 3.30, 9.25 | **5.12, 7.60, 5.02** |
| | everyone's p99, s | 3.69, 3.21, 15.2 | 8.03, 6.51, 5.60 |
| | the admitted's p99, s | 3.69, 3.21, 15.4 | 4.92, 4.84, 4.78 |
| | final a second, of 8,000 | 8,000, 7,990, 6,336 | 7,693, 6,862, 8,150 |
| | refusals | 0, 0, 68,633 | 275,640, 225,295, 128,722 |
| `peak`, 2 cores | final a second | 69,960, 68,120, 54,830 † | **61,050, 72,135, 61,995** |
| | the admitted's p99, s | 2.81, 2.77, 5.34 | 2.70, 2.67, 2.69 |

† The bench said that it was a limit in the first and third runs. A rate over 8,000 includes those who were refused earlier and sent again.

- **`slow-voter` is still worse than in 0.5.0**, in every pair, though its median fell from 29.0 to 6.3 s. The admitted now wait longer than before the fix.
- `slow-entrance` is worse than in 0.5.0 too, but for the pair in which 0.5.0 waited long for the host. `voters` was not run again. Against its earlier 2.11 s, both trials miss their targets.
- `peak` is still not settled. The median is 9% lower, the ranges overlap, and each build's rate falls as its wait for the host rises.

## The last timing before 0.6.0

`e5e7d5f0` has [the second fix for a slow voter](a-busy-link-does-not-gather.md). It was timed against 0.5.0 in the same way, with its own bench, on the same kind of processor. No run had a wrong answer or a parked call.
Up to six trials ran side by side. The bench of `full-blocks` had 2 cores, and that of `peak` on 2 cores had 6 and offered 130,000 a second.
The cores waited for the host 1, 1 and 29 s in all under 0.5.0, and 0, 1 and 7 s under the new build, in runs of about 200 s.

| Trial | Figure | 0.5.0 | `e5e7d5f0` |
| --- | --- | --- | --- |
| `day` | p99, s | 2.36, 2.35, 2.32 | 2.15, 2.14, 2.12 |
| | worst 10 s | 2.54, 2.61, 2.48 | 2.35, 2.37, 2.33 |
| | the dividend lands, s | 5.5, 5.5, 5.6 | 3.5, 3.6, 3.6 |
| | the list's upload, s | 5.2, 5.3, 5.2 | 7.4, 7.3, 6.9 |
| | cores | 0.60, 0.58, 0.60 | 0.61, 0.68, 0.67 |
| | memory, MB | 1,084, 1,091, 1,110 | 1,095, 1,021, 1,009 |
| | final a second, none being refused | 9,137, 9,137, 9,137 | 8,245, 8,244, 8,244 |
| `voters` | p99, s | 2.27, 2.24, 2.26 | 2.11, 2.11, 2.11 |
| `slow-voter` | p99, s | 2.94, 3.01, 2.99 | 2.17, 2.23, 2.22 |
| | against `voters` | 1.30, 1.34, 1.32 | 1.03, 1.06, 1.05 |
| | refusals | none | none |
| `slow-entrance` | its senders' p99, s | 3.35, 3.20, 3.13 | 2.44, 2.51, 2.56 |
| | against `voters` | 1.48, 1.43, 1.39 | 1.16, 1.19, 1.21 |
| | everyone's p99, s | 3.29, 3.14, 3.05 | 2.27, 2.29, 2.39 |
| | refusals | none | 0, 1,887, 0 |
| `lone` | the node's µs for each | 364, 392, 430 | 199, 195, **224** |
| | p99, ms | 384, 404, 485 | 324, 319, 323 |
| `lone-peak` | final a second, of 10,000 | 993, 975, 582 † | 9,866, 9,881, 9,866 |
| | p99, s | 29.0, 28.8, 29.6 | 0.50, 0.47, 0.45 |
| | refusals | 35,054, 39,638, 51,427 | none |
| `reads` | answered a second, of 25,000 | 17,043, 14,471, 13,505 † | **24,770, 24,790, 24,829** |
| | the payments' p99, s | 20.6, 21.6, 22.7 | 0.33, 0.33, 0.34 |
| `full-blocks` | final a second | 5,750, 5,714, 5,766 | 5,775, 5,774, 5,750 |
| | the admitted's p99, s | 5.11, 5.14, 5.12 | 5.30, 5.39, 5.38 |
| | their median, s | 2.71, 2.73, 2.67 | 3.58, 3.61, 3.59 |
| `crowd` | final a second, of 30,000 | 1,360, 1,277, 1,007 † | 16,589, 15,973, 13,178 † |
| | the admitted's p99, s | 30.2, 28.5, 28.6 | **2.50, 2.04, 2.80** |
| `peak`, 2 cores | final a second | 79,950, 77,530, 78,060 | **80,085, 81,415, 74,720** |
| | the admitted's p99, s | 2.80, 2.55, 2.60 | 2.52, 2.55, 2.66 |
| `peak`, 8 cores | final a second | 242,835, 267,290, 228,110 † | **200,495, 227,975, 211,765** † |
| | the admitted's p99, s | 5.99, 3.70, 4.84 | 5.14, 3.66, 6.23 |

† The bench said that it was a limit in all three. In `peak` on 8 cores it was 1.1 to 3.1 s late at p99.

- Both trials with a slow voter now meet their targets, and beat 0.5.0 in every pair. The 1,887 refusals in one run were not traced.
- **`peak` on 8 cores is lower in every pair, by 7 to 17%.** The first timing had it 2 to 7% higher. The bench was late in both, and the difference was not traced.
- `peak` on 2 cores looks equal here. But it ran beside three trials that overload only 0.5.0, so the two builds had different neighbours. [Side by side](peak-against-0.5.0.md), it was 6% lower.
- The bench has changed since the first timing: a member who waits for one of its connections no longer times out. That may be part of the gain in `crowd`.
- The list's upload is still slower, and the admitted still wait longer when blocks are full.
