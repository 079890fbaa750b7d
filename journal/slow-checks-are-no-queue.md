# A slow processor's delay is no queue

**This fix was taken out again.** The delay was a queue after all, and [its cause is mended](a-busy-link-does-not-gather.md).

## The problem

[Timed against 0.5.0](timed-against-0.5.0.md), `slow-voter` had a p99 of 18 to 29 s, where 0.5.0 had 3.1 to 3.8. The admitted waited under 4 s, and the rest were refused as full.

The first guess was that capacity had been cut to the slow producer. It had not: capacity was 4 to 5 million units, and the load about 2.4.
But each batch took about 330 ms to be acknowledged. Since the halt on thin links was mended, the window of flow control waits for a final quorum, and takes any delay over 120 ms for a queue.
A producer with a quarter of its time checks every batch late, however few are sent, and it now runs a block's parts meanwhile. So the window fell to its least, and intake followed.

## The options

These are `slow-voter` for 30 s with 60,000 accounts, in development builds with AVX-512 IFMA. The slow producer had less than its quarter, to stand for the slower processor that showed the fault.
Each is one run, and every answer was checked. Those of the first column were made beside other work, and the second side by side on a quiet machine.

| p99, s; refusals | 17% of its time | 12% |
| --- | --- | --- |
| As it was | 7.2; 198,000 | 9.6; 176,000 |
| Wait only for a majority, as 0.5.0 does. That brings back the halt on a thin link | 2.46; none | |
| Excuse any straggler up to 600 ms. Two of the simulator's thin-link stories then failed | 2.21; none | |
| **Excuse only one that claims under half the capacity of the others** | **2.30; none** | **2.74; 4,000** |

On the quiet machine, 17% was too mild to show the fault: 2.31 s before and 2.29 after.

Capacity tells the two causes apart because a thin link does not lower it. A producer that lies about it gains only the 600 ms.
A producer whose link is thin and whose processor is slow too gets the longer queue on its line, which was not tried.

## In release builds, it mends only part

`9deb5909` and 0.5.0 ran in turn, three times each, without IFMA and with the whole quarter. [The method and the other figures](timed-against-0.5.0.md#again-after-the-fix-for-a-slow-voter) are with the first timing, from which the middle column comes.
The host withheld much time from the third run of 0.5.0.

| Figure | 0.5.0 | Before, `1080edb1` | After, `9deb5909` |
| --- | --- | --- | --- |
| `slow-voter`: p99, s | 3.38, 3.11, 5.73 | 18.1, 29.0, 29.0 | 6.32, 6.05, 11.6 |
| The admitted's p99, s | 3.38, 3.11, 5.73 | 2.91, 3.83, 3.51 | 4.79, 5.16, 4.61 |
| Refusals, thousands | 0, 0, 2 | 391, 1,051, 1,175 | 162, 207, 279 |
| `slow-entrance`: its senders' p99, s | 3.83, 3.30, 9.25 | no report | 5.12, 7.60, 5.02 |
| Refusals, thousands | 0, 0, 69 | no report | 276, 225, 129 |
| `peak` on 2 cores: final a second | 69,960, 68,120, 54,830 | 77,315, 61,765, 58,325 | 61,050, 72,135, 61,995 |

The development builds promised too much: the chain still refuses part of a load that 0.5.0 carries. What remains was not traced.
Other commits lie between the two builds, and they were timed in separate runs, so the gain is not shown to be this change's alone.
