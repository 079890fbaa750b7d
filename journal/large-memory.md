# 128 MiB for a call

## The problem

Authors are promised that they never split work by hand. But a call had 2 MiB of memory, so a ranked election, a median and a largest-remainder dividend
over 400,000 rows all ran out of it when they were written the plain way. Rewritten to keep its working set in storage, that election cost 30 million units in place of 2.8.

Raising the limit is one line. The work is in what the limit had been protecting:

- A step saves the pages that it wrote, and no fee counted them. At 2 MiB, 500 hostile calls could already make a block save 53 MB.
- Every node holds every live call's memory, and a new node must fetch it. 500 calls of 128 MiB are 64 GiB.
- A call's result and fee must be those of the run that is never cut, so neither may depend on where steps end, or on other calls.

## Who gets memory

| Option | Outcome |
| --- | --- |
| `memory.grow` fails when the chain is short | Not built. A result would depend on other calls. |
| A call waits at `memory.grow` | Not built. It would wait while it holds a lock and memory, so two calls could wait for each other. |
| A call that outgrows 2 MiB starts again with a larger claim | Not built. Its first attempt is either paid for, which changes the fee, or free work for strangers. |
| The claim follows from `max_units` | Not built. Every long payout would claim the most, and use almost none. |
| **A call states its memory, and takes it from a pool before it starts** | Chosen. Simulation finds the figure, so the author declares nothing. |

The first four were only reasoned about. The pool is 1 GiB, and it is given out by age, so small claims cannot starve a large one.
A call that takes a reserved place has its memory outside the pool. That needs no share to be kept idle, and strangers cannot touch it.

The first design had a flat fee and a deposit for the claim. A floor under the fee, of 1,000 units for each MiB, needs no new money to be held.
It also costs an honest call nothing, because growing into a MiB costs about 1,050. It does not make the pool dear to hold: a stranger who fills it makes
unreserved large calls wait. Rent by the block would, but the fee would then depend on the cuts.
A share for each sender fails because keys are free, and ending or swapping out a holder breaks the promise of a step in every 20 blocks. So only a reservation bounds that wait.

Growth beyond 2 MiB is priced so that a first run, which pages never end, cannot reach far past the 2 MiB that it could always touch.

## What bounds the pages of a block

| Option | Outcome |
| --- | --- |
| A window of pages, and a fee for each fault | A prototype made maps 4 to 6 times dearer. |
| A step ends after so many pages, checked every 256 fuel | A prototype cut the worst block from 53 to 18 MB. But a step could overshoot by about 100 pages, which is as much as a least step may have. |
| **Each touched page uses up a part of the step's offer, and the step ends exactly at the page too many** | Chosen. The fee does not see it. |

An exact end was hard in fused code, where a load sits in the middle of one operation. The interpreter settles such an operation into the plain instructions
that it stands for, and stops between them. Generated modules with large memories agree with wasmi under cuts by fuel and by pages.

The prototype passed a page-bound step's spare units on to other calls. That was dropped: the spare would buy more pages, and the block's total would no longer be bounded by its units.
It has a price. A call that touches pages at random takes an offer and pays for a sliver of it, so a high tip would be nearly free. Its tip is therefore ranked at the part that it pays for.

First runs have a budget of their own, which is what the steps left, and at least 256 pages. This costs something too: a block now starts 9 computations
that each dirty 480 pages, where it started 34. [A loan of pages](../docs/internals/ledger.md#memory) later undid that.

A fill, a copy or a growth that is dearer than a whole step would never run, and the call would hang. They go in parts of 16 KiB.

## Results

These are of three producers at the default budgets, over 400,000 rows. A separate program checked each answer, and the simulation had predicted each count of blocks exactly.

| Job | Memory | Units | Blocks | Target |
| --- | --- | --- | --- | --- |
| ranked election | 25.8 MB | 2,736,525 | 275 | 300 |
| median | 8.7 MB | 1,535,058 | 155 | 170 |
| largest-remainder dividend | 68 MB | 6,267,478 | 630 | 660 |

Each is within four blocks of what its units alone would take, so the bound on pages cost these jobs next to nothing.
In the ledger's test of 492 hostile calls of 2 MiB and 8 large ones, no block saved over 24 MB, until [starts could borrow pages](#what-the-loan-of-pages-costs).

One real producer, held to 2 cores of a busy machine, ran 500 such calls with the whole pool claimed. It lost none of 150 slots of 2 s, and wrote 11.5 MB a block.
Its executing thread took a median of 33 ms of processor time for a block, and at most 349 ms.

A new follower fetched a state of 749 MB, with eight running calls of about 93 MB, and was ready in 25 s with the producer's root. That was over loopback.
At 100 Mbit/s those bytes alone would take 60 s.

After the count of effort changed, the three jobs ran again, built with `std`, each on one producer with slots of 2 s. Answers, units and blocks were the same.

With the pool held by eight strangers' tipped calls and two more calls waiting, a reserved contract's call of 121 MiB began at once, and took the 42 blocks that it takes alone.

### Dividend day beside eight calls of 100 MB

[experiments/large-memory/day](../experiments/large-memory/day) ran once with those calls and once without, on three producers each, at 2,000 transactions a second.
The runs overlapped on one busy machine. A large call writes one word to each page, in a fixed scattered order.

| | Without | With |
| --- | --- | --- |
| p99 of the whole run (18 and 15 minutes) | 2,137 ms | 2,129 ms |
| p99 of each 10 s, over about the same five minutes: median and worst | 2,143 and 2,211 ms | 2,145 and 2,227 ms |
| live computations in those minutes | 500, with the payout | rising from about 40 to 179 |
| a node's cores and resident memory | 0.41 and 588 MB | 0.42 and 709 MB |

So the large calls did not show in the wait. **But this is not the whole target**, because the run with them never reached 499 computations, and its payout never ran under load.
Their steps use up every block's pages, which leaves new computations the least budget: one start in a block, in place of five or six. All 491 would take 17 minutes.
The bench waits 10, and counted that as its only violation. The guess that the others would start in 100 blocks was wrong. The waiting calls and the killed leader were left out too.

A first attempt gave the large calls no tip. The oldest then kept all the spare units after it was full, and the others hardly grew. With equal tips they filled in about 125 blocks.

### A wiped producer

Under that load, one producer was wiped and held to 100 Mbit/s each way, with no added delay or loss. The 179 computations held 1,145 MB.
It reported that it was voting 111 s after its start, against a target of 300 s. It had received 1,344 MB, which takes the link 107 s.
All 499 would add 640 MB, or about 55 s, which is only reasoned. Its log expected 2,492 MB, which is twice too much.

### The whole day

Once starts could borrow pages, the day ran to its end at a5b3ece8, on three producers. It had all 499 computations, which held 1,792 MB, the payout to 400,000 members, and the 50,000 waiting calls.
A wiped producer took the place of the killed leader. The bench found no violation among 4.55 million transactions and 400,000 balances.
The machine was very busy, with a load of 76 to 183 on 32 cores, and the nodes ran at a higher priority than the rest.

The run without large calls began at the same moment. **It was stopped after 760 s**, because the two together had used the 22 GB of disk that was set aside for them.
The run with large calls alone reached 6 GB a node, since files may hold 2.5 times the live state.

| | Without | With |
| --- | --- | --- |
| p99 of the whole run (13 and 38 minutes) | 2,237 ms | 2,266 ms, which is 1.3% more |
| p99 of each 10 s, over the same 440 s of both payouts: median and worst | 2,246 and 2,428 ms | 2,267 and 2,584 ms |
| the worst 10 s of the whole run; the longest wait | 2,520 ms; 2,619 ms | 2,982 ms; 5,117 ms |
| times that a node said it was full, after which the sender tried again | 67 | 17,103 |

Three of those 44 pairs of windows differ by more than 5%, and the worst by 11%. The last two rows compare unequal runs, since only one reached the landing, the rush and the wipe. When the refusals came was not recorded.

The payout took 795 blocks, and the waiting calls ran within 4.0 s of their release. No computation went more than 20 blocks without a step, and no two blocks were more than 2.5 s apart.
A node used 0.29 cores and about 730 MB of memory.

The producer that was wiped a minute after the landing voted after 172 s at 100 Mbit/s, against a target of 300. It had received 2,098 MB, which takes the link 168 s.
Its log expected 3,239 MB, and two seconds before it had the state it still said that 115 s were left.

### What the loan of pages costs

The aim was that no block saves over 24 MB of pages. Steps keep to it: at worst they save 17.9 MB, of which 16 are the 3,906 pages themselves.
**Starts miss it while they [borrow](truer-effort.md#regressions-at-the-first-users-size).** The 23 blocks in which 500 full computations start save 44 to 75 MB each. Once the loan is spent, starts and steps together save at most 20.1 MB.

The aim was there to protect slots and disks, so those were measured. Three producers, each held to 2 cores of the busy machine, ran 492 calls of 2 MiB and 8 of 128 MiB at the default genesis.
Each call changed too much of every page for a patch. The table gives one node's figures for a slot of 2 s, from two runs.

| | Slots lost | The node's processor time: median; most | Written to disk: mean; most |
| --- | --- | --- | --- |
| all 500 start, on the loan | 0 of 23, twice | 169 and 176 ms; 755 and 745 ms | 47 and 50 MB; 93 and 138 MB |
| they only step | 0 of 40, twice | 83 and 83 ms; 284 and 295 ms | 17 and 17 MB; 110 and 109 MB |
| the 492 are cancelled and start again | 0 of 40, twice | 100 and 105 ms; 555 and 651 ms | 28 and 27 MB; 92 and 126 MB |

Checkpoints write several blocks at once, which is why the most is so far above the mean. No slow disk was tried.

So the loan stays. The worst slot takes under a fifth of what two cores have, and the loan is 1 GiB in all, which only unused pages repay.
The one simple way to keep every block under 24 MB is to lend nothing. That was how it first worked, and beside eight large calls the day's 491 others would then have needed 17 minutes to start.

**The test had grown weak.** Its floor of 12 MB had always been reached by starts, and not by steps. Each write filled only one of the two pages that it touched, and the other was saved as a patch, so steps saved just 10 MB.
A write now fills both, and the test requires 16 MB of the steps alone. Steps that change one word of each page save 5 MB, all as patches, and have a bound of their own.

## Left as it was

A refused `memory.grow` still returns -1 and does not trap, because AssemblyScript's allocator asks for double and then for less. A call that traps after such a refusal is reported as out of memory.
