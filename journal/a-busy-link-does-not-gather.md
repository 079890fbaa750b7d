# A busy link's batch does not wait for a group

## The problem

With two of seven producers down and a third on a quarter of its time, `slow-voter` had a p99 of 6 to 12 s and up to 280,000 refusals. 0.5.0 had 3.1 to 5.7 s and hardly any.
[A first fix](slow-checks-are-no-queue.md) had widened the window of flow control for such a producer, and had mended only part.

## The trace

A build logged each batch's check, each flight, each block and the reason for each refusal.

1. Of the 171 times that one author shut its door, 148 were for want of room on its links. Capacity was 6 million units or more, and the load 2.4.
2. Its flights took 880 ms at the median, and 1.8 s at the 90th percentile. So the delay was a queue, and the first fix had let it grow.
3. The slow producer took **163 ms** over a batch, where each author seals one every 100 ms. A link reads nothing until its last batch is answered, so each link fell ever further behind.
4. Checking took only 45 ms of that. A batch of under 1,024 signatures [waits up to 50 ms](signatures.md) for others to join its group, and it did so even with more batches queued behind it.
   The wait also put all four links' batches into one group, which one thread checked while the other was idle.

0.5.0 has the same wait. Its window ignores the slow producer, so it refuses nobody.

## The options

These are release builds without AVX-512 IFMA, by [the method of the timing against 0.5.0](timed-against-0.5.0.md#the-method), two at a time on a quiet machine. Every answer was checked, and each figure is one run.
Without a slow voter the p99 was 2.11 s in that timing, so the target is 2.32.

| `slow-voter` | p99, s | Refusals | A batch's check; a flight, median ms |
| --- | --- | ---: | --- |
| As it was | 7.24 | 247,951 | 163; 879 |
| The laggard runs no parts | 7.54 | 147,223 | 128; 839 |
| The window waits only for a majority, which brings back [the halt on a thin link](the-chains-pace.md) | 2.23 | 0 | 123; 68 |
| No batch waits for a group | 2.19, 2.17 | 0 | 45, 42; 78, 65 |
| The same, and the laggard runs no parts | 2.17 | 0 | 46; 75 |
| The same two, and checks leave no core to a block | 2.16 | 0 | 43; 62 |
| No batch waits, without the first fix | 2.18 | 0 | 43; 66 |
| The same, and the laggard runs no parts | 2.15 | 0 | 44; 60 |
| **A batch waits only if its link was idle for 100 ms, without the first fix** | **2.22** | **0** | 43; 71 |

The last keeps the large groups where they pay: among many producers, each of whom seals every 300 ms or less often. That was not timed again.
A longer wait could also be hidden by reading on while a batch is checked. That was not built: the acknowledgement would be as late, and the window would take that for a queue.

Loading the members leaves each author a window of 30 MB or more, which might hide a fault. So these runs began the load with the least window, of 256 KiB:

| p99, s; refusals | Without the first fix | With it |
| --- | --- | --- |
| `slow-voter` | 2.19; 0 | |
| `slow-entrance`: everyone, and the slow producer's own senders | 2.32 and 2.45; 0 | |
| Stopped for 75 ms of every 100, and not 30 of 40 | 2.17; 0 | 2.16; 0 |
| With 19% of its time | 2.25; 0 | 2.30; 1,420 |

So the first fix gains nothing now, and was taken out.

## Wrong guesses

- **That a slow processor's delay is no queue.** It was one. The delay of a single check had never been measured.
- **That parts were to blame.** They raise the laggard's time for a block from about 780 ms to 940, and lower its claim of capacity by a quarter. But leaving them out changed the p99 by under 0.04 s, so they stay.
- **That the simulator would show it.** It has one queue of checks for all links, with no wait for a group, so no story there can fail by this cause. The test is `batches_that_are_queued_on_a_link_do_not_each_wait_for_a_group`, which runs the node's own checker.
