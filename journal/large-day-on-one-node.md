# The large day on one node, and a newcomer's fetch

[The third trial](large-day-reads.md#the-misses) left four misses: the waits, the reads, the list and the newcomer. This entry takes each to one machine.
**None of it has run among 60 producers.**

All runs began from one home of 25 million members who had been paid before. The node had 2 cores of a Zen 5 that no other process of the virtual machine used. Its other 26 cores had 70 to 160 runnable threads,
and that showed: a signature took 6.1 µs, where a quiet core takes 3.3. The home lay in memory, so no read waited for a disk. Each figure is one run unless several are given.

## The surge

Memory allowed one node. It took all the transactions that 60 producers share, ten to a request. The scenario was `dividend-day-large.toml` without its faults and its rush.

| The surge had | The p99; its worst 10 s | Reads answered | The node's cores | Ended with |
| --- | --- | --- | --- | --- |
| 20,000 reads a second, which six followers share on the large day. The node had its own cores only for the surge, of 4 minutes | **13.6 s; 28.1 s** | **67%** | 1.4 to 2.0 | all balances right |
| 3,300 reads, for 7 minutes, with the list | **3.8 s; 5.3 s** | 99.9% | 0.9 to 2.0 | all balances right |
| 3,300 reads, for 8.5 minutes, with no dividend, list or waiting calls, while a newcomer fetched its state | 2.7 s; 3.1 s | 99.99% | 1.0 to 1.7 | no closing check: the bench hung, since it could not replace a lone producer. It now can |

In the second run the dividend landed after 83 s, and was folded 100 s later. The 500,000 calls were parked in 52 s and ran in 26. The node took at most 5.4 GB, and its home 22.7 GB.
Every 10 s stayed within 3 s until the list's upload began. From then until the list was folded, the node ran long work for most of each slot, and the worst 10 s came then.

The three runs also counted 268, 1,373 and 200 ordinary calls that were parked before they ran, so **the bench failed each**. The first came while the 499 long calls started, which uses up the effort for new calls. When the others came was not recorded.

This is the first run's profile, once the dividend was folded:

| Threads | Cores | Of which |
| --- | --- | --- |
| the API | 0.92 | half is the kernel's, a fifth the router's layers, and a sixth finds the account |
| execution | 0.19 | a quarter writes accounts, a fifth runs calls, and an eighth steps the heaps. No function has over 7% |
| signatures | 0.11 | |
| checkpoints | 0.09 | |
| all others | 0.19 | |

So the surge's transactions take about 0.6 of a core, and a read about 50 µs. On 2 cores one thread passes on all requests, and 20,000 reads fill it. The door then refuses transactions, which were the long waits.
In the surge's first minute, folding and the waiting calls took execution to 0.7 of a core. An eighth of that reads listed chunks from the packs, one at a time.

**A read of a balance now goes past the router,** as a transaction already did. Side by side on shared cores, over 20,000 accounts, it took 46.5, 44.3 and 49.3 µs of the node's time, against 51.9, 54.4 and 57.8.
The runs above did not have that.

## The list

The list of 12 million took 325 s inside the surge: 152 for its lookups, 122 for its upload and 51 to pay. With the API's thread full, the lookups fell to 8,500 a second, but did not fail.

On the third trial the client gave up after its usual 30 s. Lookups now have that patience once more for every 500,000 rows, and the bench runs them again after a passing failure. **No run has reached either,** and neither has a test.

## The newcomer

| Change | Why | By itself |
| --- | --- | --- |
| Buckets travel as LZ4 blocks, and four times as many chunks may be in flight. | A bucket holds whole keys, and members' keys share 28 bytes. | The state came at 18 to 26 MB a second over a link of 12.5, except for the heaps, which are random. Uncompressed, its 6.1 GB need at least 490 s. |
| A peer that lacks the very state leases one of its own, and serves the chunks that they share. | Busy nodes checkpoint at heights of their own. On the third trial five of six sources sent nothing. | In the simulator, two such peers send more than the one that has the state. Not measured on real nodes. |
| The estimate of a state's size follows the weights that branches state. | A sample missed the one prefix of the members' accounts, and the register among 500 contracts. It said 1.2 GB for 6.1. | Within a quarter in a test of that shape. **On the real state it said 8.7 GB for 5.2,** perhaps since it counts a record date's copy of the register again. |

Each chunk is compressed by itself, so a reply keeps its form, and a peer can make a node unpack at most 4 KiB for each. Compressing whole replies would gain more, but would unpack a stranger's megabytes on a link's thread. That was only reasoned.
[An earlier entry](bugs/late-spares-lack-the-state.md) rejected serving other states' chunks, since uniform load changes nearly all accounts. That holds for a state from minutes later, but the first sources lease one from seconds later.

The newcomer had 2 cores and a home on disk. Its link had 100 Mbit/s each way, 0.5% loss and CUBIC, but **no delay**, which this kernel cannot add. Its one source carried 10,000 transactions a second throughout, beside 499 heaps.

| From its start | s |
| --- | --- |
| it has the state | 325 |
| it has run the 215 blocks that it missed | 425 |
| it has a seat, and blocks that need its vote become final | **429** |

It took 4.5 GB. It was a new producer, and not a wiped one. It was still fetching its share of history three minutes later, and said that it was not ready, as it should.

**A wiped producer voted again after 351 s.** It was one of four on an idle chain, behind the same link, and all ran on the shared cores. It received 2.1 GB for a state of 5.2, so compression gains 2.4 times.
That is twice the 170 s that its link needs, where the aim is 1.3 times. It fetched at 4 to 29 MB of state a second as the machine's load varied. Storing chunks has the lowest priority, which is the likely cause.

**The rule for sparse packs is removed.** On the third trial it [saved no bytes and doubled the operations](large-day-reads.md#each-by-itself-on-the-large-day).

## Uniform keys again

**`uniform.toml` missed in a run on these noisy cores,** with a p99 of 8.0 s and 14.8 in its worst 10 s. All balances were right. Blocks took 730 to 1,045 ms, where [the run that held](uniform-keys.md#what-they-gained) took 580 to 820.
Above 900 ms the node lowers its capacity and refuses, and it refused 1.4 million times. The dividend landed after 122 s. The node took 4.8 GB, its home 20.6 GB, and a restart after a kill 12.9 s.

**A second run, with all the changes above, missed by more:** 22.5 s, and 37.3 in its worst 10 s. The machine was busier still. Blocks took 800 to 1,200 ms, the dividend 172 s, the node 4.9 GB, its home 21.8 GB, and a restart 14.2 s.
All balances were right. So the required rate has no slack, and needs cores that are as fast as a quiet Zen 5's. The figures below are of the first run.

| Threads | µs for each transaction |
| --- | --- |
| execution, with the dividend | 19.2 |
| signatures | 6.1 |
| the API, the inbox and the replica, where the aim is 2 | 9.1 |
| checkpoints and pruning | 4.4 |

A block of 80,000 takes 1.1 s of processor time on two threads. Admission goes on meanwhile with 0.65 of a core, so the block needs 820 ms at best. Its longer thread alone would need 630.
Transactions that come then have over a second until the next slot, so holding their checks back should gain about a quarter. The door would take that for lateness and refuse, so it needs a change there too. It was not built.
Warming the cache at a start would spare the first 30 s, which were the worst. It was not built either, since on a slow disk it could hold up the blocks, and this machine cannot show that.

## Side by side with 0.3.0

These ran in turn on a quiet machine without AVX-512, three times each, with each part on 2 cores of its own. Release 0.3.0 is `9a1b8d2` with the later `state_bench`, and its own cache of 192 MiB.

| | 0.3.0 | Now | Aim |
| --- | --- | --- | --- |
| the state's share of a transfer among 25 million, µs | 32.0; 24.1; 24.3 | **8.4; 6.1; 6.2** | 3 |
| of a token's transfer | 40.6; 41.2; 39.1 | **21.1; 17.1; 17.2** | 9 |
| of a credit in order | 0.67; 0.55; 0.58 | 0.54; 0.36; 0.38 | |
| a whole node with a million members: blocks to load and fund them | 39; 36; 37 | 27; 25; 26 | |
| the p99 at 40,000 skewed transfers a second during its payout, ms | 2,310; 2,275; 2,363 | 2,252; 2,322; 2,332 | |
| transfers refused at first, of 2 million | 0; 0; 20,950 | 1,950; 35,850; 52,053 | |
| its cores | 1.22; 1.16; 1.30 | 1.21; 1.35; 1.27 | |
| its memory, MB | 1,090; 1,061; 1,020 | 922; 977; 933 | |
| blocks that fold the payout | 9; 8; 9 | 1; 1; 1 | |

Release 0.3.0 was not run as a whole node at 25 million, and its bench has no uniform keys. **The refusals are still not explained,** and may have become more frequent.

The treasury's `effort` example times the whole ledger. With 2 million members behind a cache of 192 MiB, checkpoints included, a token transfer took 41, 55 and 44 µs, and a vote **50, 59 and 51** where the aim is 11.
A member who is paid, folded and saved took **1.9 to 2.6 µs** in six dividends, where the aim is 0.8. A vote's 8,000 instructions alone take 8 µs, and a payment's loop 0.4. The rest is [the store's](resident-state.md#the-misses).

## Loading and folding

**Loading took 962 s.** For its first 6 minutes it shared cores with everything else, and loaded 7% of the members. On its own cores it then loaded 38,000 a second, which would be 660 s for all.
A member takes 12 to 13 µs, and a leader names only what it has run in half a slot. The aim of 300 s would need 6 µs, and the register's instructions alone take 4.6.
In the profile, finding keys is a fifth and counting effort about a tenth, and nothing else stands out. The importer also plans on one thread before it sends anything, which took 90 s of processor time, over two fifths of it in hashing.

**Folding is bound by the rules.** A block folds for three tenths of its slot, and counts 1 µs for a credit whose account exists. That is 42 blocks, or 84 s, and longer while calls are ready. New accounts count 0.7 µs, and took 60.5 s.
A lower count would change every root after a payout.

## Power cuts

| Test | Cuts | Result |
| --- | --- | --- |
| `crates/state/tests/state/crash.rs` | a simulated disk, at every write of checkpoints, prunings and recovery | passed |
| `crates/state/tests/state/sync.rs` | the same, at every write of a sync | passed |
| `tests/regression/run recovery/cuts_on_a_slow_disk` | a real node's file system, three times under load | passed, with every balance right |
