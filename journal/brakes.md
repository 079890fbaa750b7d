# Brakes that outlast their reason

## The problem

The large day's failures were shown on one machine, and traced. Each was a loop that sustained itself, or a brake that stayed on after its reason had gone.

The figures on real nodes are from the cases in `tests/regression/cases/limits`, with release builds of 0.6.0 and of the fixes, run in turn or side by side. Every answer was checked.
**The machine was busy.** The first run in each table had cores of its own. The later ones shared them with a whole test suite, at a load of over 100 on 32 cores, so they lacked much of the time that their load needs. The last repair for thin links, below, was not timed on real nodes.

## Queues

A call that joins a queue leaves its share of the block's effort unused ([F3285](bugs/line-of-votes-never-drains.md)).

| Option | Outcome |
| --- | --- |
| Release more calls after a block's transactions, as rules 2 and 3 did | Not built. Every vote would wait for them |
| Give all unused effort to the next block's queues | Not built. A crowd that is being released would then more than double the work that every node must do ahead of the slot |
| One more call for each that joined, from any queue | Built first. It drained a lone queue. Beside a list's older queue, which took the effort, the ballot's grew by 3,000 calls a block |
| **One more call of the same queue, cheap queues first** | Kept. A block repays the 32 queues that most calls joined |

| Calls that wait, 4 s after a pause of 8 s and 44 s later | 0.6.0 | Rules 7 |
| --- | --- | --- |
| Own cores, with the third option | 35,635, then 31,435 | 32,443, then 0 |
| Shared cores | 38,036, then 146,078; and 32,392, then 103,242 | 37,153, then 0; and **36,465, then 44,726** |

In the run that failed, the producer's count stood still for up to 12 s at a time. A queue still shrinks only by its own share, here about 1,500 votes a block.
The cost is work ahead of the slot, of at most the effort that the new calls left. A block in which no call joins a queue does nothing new.

## A needed laggard

Two brakes each halved the rate ([F3288](bugs/needed-laggard-throttles-chain.md)).

**The capacity.** A producer that is three blocks behind now reports what it can log, so no message changed. It is left out of the majority whose speed bounds a block.
A first guess was to brake once it is 192 blocks behind. That is too late: the heavy blocks are already in its log, and it would pass 256 while it ran them. So it adds up the weight that it has put off, and brakes when that would take 128 slots.
Its own figure for running could not measure that, since one slow block counts only half, and the figure stays too high for as long as blocks are too heavy. It keeps a second one.

**The window.**

| Option | Outcome |
| --- | --- |
| Wait only for a majority | Not built. It brings back [the halt on thin links](the-chains-pace.md) |
| Acknowledge a batch, and then check it | Not built. A link reads its next message only after that check, so the rate would still be that of the checks |
| Send a laggard nothing while finality keeps up | Not built. One hiccup of finality would turn the brake on, and each block would wait for a fetch |
| **A producer that is two blocks behind keeps batches unchecked** | Kept. Only a certified block takes them, as with the batches that it fetches |

| With two of seven cut off: final a second of 10,000; worst p99 | 0.6.0 | Both fixes |
| --- | --- | --- |
| Own cores | 7,815; 19.1 s | 10,001; 4.0 s |
| Shared cores | 5,674; 58.8 s, and 4,144; 60.0 s | 10,007; 6.7 s, and **6,650; 67.2 s** |

In the run that failed, the capacity stayed low after the cut had ended, so the other producers probably lacked the time too. Before the cut, on their own cores, the p99 was 2.14 and 2.17 s for 0.6.0, and 2.24 and 2.34 s with the fixes.
The two fixes were not timed apart here. An earlier, crude trial gave 5,900 a second without the first brake, 7,900 without the second, and 10,000 without both.

The price is that a needed producer may be 128 blocks behind where it was 4. If one of a bare majority then stops, blocks wait until it has caught up.
A producer that keeps abreast and only checks slowly still sets the pace.

**Two mistakes.** Unchecked batches were first dropped after 32 of the laggard's own blocks, so on a thin link it fetched them again. The first repair of that did too little, and one of 60 thin-link stories then got finality back after 95 s, and not 76.
Now the 60 stories make 7,100 blocks, against 7,092 before. And a producer that had caught up checked a proposal's batches one job at a time, which on crowded cores could outlast a round.

## Uploads

One block took a list's 16,000 chunks, and could run a few hundred ([F3286](bugs/list-parks-ordinary-calls.md)). A first bound on calls of over 2 KiB did nothing, since a chunk is just under that.
A node now holds an eighth of a block of one sender's large and dear calls. That is still several times what a slow producer runs, so the client also sizes its windows by how long they take.

| Ordinary calls parked; worst p99 | 0.6.0 | With the fixes |
| --- | --- | --- |
| No list, own cores | | 0; 2.24 s |
| No list, shared cores | 0; 9.8 s | 0; 3.3 s |
| Own cores, with only the queues' fix | | 35,874; 4.9 s |
| Own cores | 77,898; 22.0 s | 0; 2.99 s |
| Shared cores | 24,175; 19.2 s | 0; **5.0 s**, and **4,298; 16.0 s** |

So the best run has 1.33 times the calm p99, where the aim was 1.3. A block whose chunks find no queue still spoils its parts, and is run twice, and a paced upload has more such blocks.
The set-up of that case, which imports 2 million members, took 62 and 65 s with pacing, and 63 to 68 s without. The node's bound was not timed by itself.

## An overloaded chain

This one is [still open](bugs/overload-loses-slots.md). The figures are the slots with a block, and the transactions final in a second, with seven producers on two cores and `--rate 5600`.

| | Runs |
| --- | --- |
| 0.6.0 | 97% and 7,634; 100% and 7,742; 80% and 7,297; 72% and 3,427 |
| The other fixes | 72% and 6,484 |
| **A voter that was late gives its leader as long again** | 90% and 7,856; 90% and 7,864; 95% and 8,002; 75% and 4,512 |
| The same, and [blocks that fit 90% of a slot beside their work ahead](../experiments/blocks-that-fit) | 95% and 6,810 |
| The same with 80% | 100% and 6,954 |

At the case's own rate, 0.6.0 filled 91% of the slots, and the other fixes 84%. The longer time-out was kept, since 20 s had at most 16 rounds with it, and up to 27 without. **It shows no gain over 0.6.0.** Smaller blocks would pass the case, but they carry a tenth less, and senders wait as long.
With a lower floor too, a development build filled every slot, carried a fifth less, and raised the p99 from 64 to 87 s. What might help is for a late block to cut long work to its guarantees, which needs a new field in the block.

## The property

`disturbances.rs` in the simulator demands that a load is carried again, with the same waits, a minute after a pause, a starved processor, a slow disk, a thin or broken link, a restart, a surge or an upload.
It has real round trips, and passed 500 seeds. It has no landings or queues, since the simulator gives work ahead no time. It found nothing, and was not run on the code before these fixes.
