# The peak rate on 2 cores is 6% below that of 0.5.0

## The problem

[Two timings](timed-against-0.5.0.md) gave medians of `peak` that were 9 and 19% lower than 0.5.0's, but their ranges overlapped. A third, on a quiet host, did no better: 73,625, 62,900 and 76,985 a second for 0.5.0, and 66,915, 68,505 and 76,330 for the new build.
The machine's own speed drifts by more than the difference, from one minute to the next.

## The method

So release builds ran **at the same time**, four nodes side by side, and changed cores between rounds. Each had 2 cores without AVX-512 IFMA, and its bench had 6 and offered 130,000 a second. Every answer was checked, and none was wrong.
The new build had [the fix for a slow voter](a-busy-link-does-not-gather.md), which a lone producer does not use.

| Round | 0.5.0 | New | New, with no part named |
| --- | --- | --- | --- |
| 1 | 77,605, 78,915 | 74,780, 74,535 | |
| 2 | 78,875, 81,545 | 73,845, 71,440 | |
| 3 | 75,920, 78,585 | 74,270, 72,660 | |
| 4 | 72,995 | 72,605, 73,830 | 76,620 |
| 5 | 77,290, 83,265 | 75,495 | 76,700 |
| 6 | 76,020 | 70,690, 71,760 | 70,560 |
| 7 | 97,360 †, 82,895 | 73,480 | 77,745 |
| 8 | 70,485 | 67,620, 67,910 | 71,840 |
| 9 | 71,950, 70,490 | 66,630 | 69,370 |

† The bench was a limit, and the node itself counted 79,500 a second.

The new build is slower in eight rounds of nine, by 6% at the median.

## Where it goes

In rounds 4 to 9, each thread's processor time over 12 s was divided by the transactions that the node accepted meanwhile. These are medians, in µs.

| Threads | 0.5.0 | New | With no part named |
| --- | ---: | ---: | ---: |
| Signature checks | 18.21 | 18.79 | 18.24 |
| The inbox | 1.96 | 2.25 | 2.08 |
| Requests | 1.59 | 1.91 | 1.85 |
| Execution | 1.50 | 1.94 | 1.63 |
| The replica | 0.37 | 0.49 | 0.47 |

- [Parts](streaming.md#at-the-peak-rate) cost 0.3 µs of execution, and about a third of the loss. They stay, since they take 0.1 to 0.25 s off the p99 under ordinary loads.
- The rest is spread over every thread that handles a transaction. A profile of the new build, with IFMA, shows no function above 2.1% outside the signature checks. Copying memory takes 6%.
- A likely cause is that a `Transaction` now takes 480 bytes in memory, of which conditions and a passkey's assertion added 56, and it is moved or cloned at each stage. That was not shown.

## The decision

Nothing was changed, so the loss stands. The next step would be to box the call in `Upgrade` and `CallWithTokens`, the rare actions that make every `Action` take 208 bytes. It would change no encoding, but most crates, and so was not begun just before a release.
