# As many events as a call pays for

## The problem

A call could make 16 KiB of events, because they all went into its receipt. A job over 400,000 rows could not announce each row.
Lifting the limit would have put them all in the landing block, which every node must make within one slot.

## Options

| Option | Outcome |
| --- | --- |
| Publish each step's events with that step | Not built. A call that later fails would have announced things that never happened. |
| Keep them in the state for good | Not built. Every node would store, and every new node fetch, what only readers of history want. |
| **A log in the frozen state, which the state lets go of at the landing and archives take over** | Chosen. |

The log grows step by step, so the landing does no work for each event. The receipt keeps the first 16 KiB and a count of the rest, so a small call looks as it always did.

One producer ran a call that paid interest to 400,000 holders, with an event for each, in 598 blocks. Its executing thread took a median of 8.1 ms of processor time for a block,
and at most 17, over the last 200. The last two readings before it fell idle were 15.3 and 8.7 ms. So the landing does not stand out, but one run on a busy machine cannot show that it is within 20%.

Later runs read one producer's processor time once in each slot, on a busy machine. Steps run ahead of their slot, so the landing's work falls into two readings, and the table gives the higher.
An ordinary block is the median of the same call's others.

| 400,000 events | Executing thread: ordinary, landing | Whole node: ordinary, landing |
| --- | --- | --- |
| and nothing else; five runs with slots of 2 s | 3.1 to 3.6 ms, 1.2 to 2.0 ms | 24.2 to 25.6 ms, 24.4 to 26.7 ms |
| and a changed row for each; two runs with slots of 400 ms | 7.9 and 7.8 ms, 7.0 and 7.4 ms | 15.1 and 14.9 ms, 18.9 and 19.5 ms |

Executing the landing takes no longer than an ordinary block. With the rows, the whole node spends 25% and 31% more in that slot, which misses 20%.
Those 4 ms are on other threads, and events alone add under 2 ms.

Three more runs with the rows, at a5b3ece8 and the default slot of 2 s, gave 35.3, 39.7 and 42.6 ms for the landing, against medians of 30.2, 30.3 and 29.6. **That is 17, 31 and 44% more, so the target is still missed.**
The machine was very busy. One block in ten took over 34 ms anyway, and the slowest of each run took 72 to 80.

A fourth run, with slots of 400 ms, was profiled. Its landing took 39 ms against 14. All of the excess was on the replica's thread, and over half of that thread's samples were in dropping the tree's cells and in the allocator's freeing.
So the cost comes with the changed rows, and not with the events. A call lands whole or not at all, so the old rows must be kept until it lands, and are then freed together.

The miss stands. The 5 to 13 ms come to 13 to 33 ns for each row, which is less than one miss of the cache, and to under 1% of a slot.
Another thread would spend the same processor time. Freeing a little in each block would meet the figure, but needs a queue and a bound on it, and saves no work. Neither was built.

The price is that only an archive can list the rest, and that they come with no proof.
