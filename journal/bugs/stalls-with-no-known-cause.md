# F27: stalls with no known cause

**Found by** the project's own records, which have three.

| Stall | What is known |
| --- | --- |
| 60 producers with 210 followers on one machine, for up to 50 s | [followers.md](../followers.md) has the cause: a vote thread ran for 3.9 s and waited 58 s for a core. Not run again |
| a slow entry node answered nothing for 14 s | [spreading.md](../spreading.md) has the cause: a full processor, and a sync for every six transactions. Admission has shared its syncs since |
| a producer whose disk did 10 operations a second had not caught up 60 s after a run, in [wait.md](../wait.md) | no cause |

**A failed reproduction.** One of four producers with 2 s blocks had its calls to the disk delayed, while eight senders sent transfers through all four for 50 s. One run each, on a busy machine:

| Delay | Transfers sent | Longest wait for its status | Most blocks behind | Level after the load |
| --- | ---: | ---: | ---: | ---: |
| 0.1 s for each positioned read, write and sync | 71,025 | under 0.1 s | 1 | 3 s |
| 0.3 s for each sync | 46,650 | 0.1 s | 1 | 1 s |
| 1 s for each sync | 22,450 | under 0.1 s | 3 | 7 s |

The senders wait for their answers, so the load was under the 2,000 a second of the first run. A delay also lets several calls overlap, where that disk had one queue.

**Test.** `tests/regression/run F27` is the second row, and passes.
