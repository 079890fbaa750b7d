# Cheaper blocks

## The problem

On [the large day](large-day-on-rules-6.md) the dividend took 160 s with 42% of the cores idle, and its folding 270 s. A node that had just started read 57,000 cold chunks in a block.
The targets are 70 s and 60 s, 500 s to load the members, and a restarted producer that keeps up within a minute on a disk of 3,000 operations a second.

## The method

One producer ran a day of 6 million members, 499 computations and a surge to 10,000 transactions a second. [A replay](../experiments/replay) then ran its blocks again with timers, and compared every root and receipt.
All builds were development builds, on a crowded machine. The same binary varied by up to 15% between runs, so only runs side by side are compared. Nothing was run with 25 million members.

## The result

| That day, in one run each | Before | After | For 25 million, by proportion |
| --- | --- | --- | --- |
| the dividend lands, s | 20.3 | 10.4 | 44 |
| it is folded, s | 10.1 | 6.1 | 25 |
| loading, s | 169 | 170 | **700** |
| the p99, ms | 2,445 | 2,387 | |
| the producer's memory, GB | 3.1 | 3.0 | |

On cores that are twice as slow the dividend would still miss. Loading misses anyway, and nothing here saves memory.

## Each change by itself

| Change | What it gained |
| --- | --- |
| The large profile has 10 million `block_units`, not 5 | The dividend needs 187 million, so it lasted 76 s on any machine. This is most of the first row above. The producers' room still paces it |
| An update finds runs of sorted keys by doubling | 4% of folding's processor time, and 1% of the dividend's |
| A sweep looks a layer up once for a run, and adds to rows without decoding them | 14% of folding's processor time. With the last, 0.37 µs a credit became 0.30 |
| A reader keeps its path for a neighbouring key, and a branch is checked once | Nothing that could be told from the noise |
| The keys that a block has written compare by words | About 2% of loading, which is within the noise |
| The second core stages a step's credits while the step goes on | 18% of the dividend's time, for 6% more processor time |
| A long listing reads ahead | 12 and 19% of the dividend's time, with its register on a cold but fast disk |
| A lookup ends once its key strays from the tree | 2.5% of the surge's processor time. Every member's transaction had gone down through all large transactions' ids to learn that it was not denied |
| The second core checks the keys of claims | 8 to 13% of the surge's execution, and no processor time |

## A restart

A checkpoint writes children before their parents. So one sweep from the end of the packs to their start fills the cache, and reads each stretch about once. It runs beside the first blocks.
And a batch of lookups now asks the disk for all its chunks before it waits for any.

The replay started cold in the surge, with a block due every 2 s. Its disk was a model: 3,000 operations and 125 MiB a second, a latency of 0.5 ms, and 800 MiB of file cache for 3.5 GB of packs.

| | The first block ends after, s | The twelfth ends this long after it was due, s | Its operations |
| --- | --- | --- | --- |
| neither | 12.9 | 49, and rising | 4,083 |
| asking together | 9.8 | 37, and rising | 4,180 |
| the sweep | 10.4 | **1.0** | 768 |
| both | 10.3 | **1.0** | 768 |

So this node kept up after 23 s. With 25 million members the sweep would take about 40 s, and catching up as long again, unless compressed buckets shorten it. That is reasoned.
On a real disk the first block after the sweep made 6,700 reads, against 75,000. No real node has been restarted with packs that outgrow its memory.

## Wrong guesses

- **That something would stand out.** The surge's profile is flat. Updating trees takes a quarter and calls a quarter, and no function has over 6%. The design hoped for 30% from trimming, and got under 3% of processor time.
- **That updates already used both cores.** They part at a branch, and a payout's rows are mostly new, so there was none to part at.
- **That old states are freed on the thread that votes.** A profile of a live node shows them freed by the API's upkeep and the inbox, in about 1% of its time. So they were not moved.
- **That a chunk has one copy after a start.** Packs that pruning had emptied come back, and the first sweep passed over 3% of the rows. Batches now take the newest copy.

## Not built

| Option | Why not |
| --- | --- |
| Caching the heaps' pages | They take 1 GB, where memory is already over its target. Reading them is 2.5% of the surge's processor time, and happens ahead of the slot |
| Fetching a call's rows beforehand | Only running it tells its keys. Its lookups take 6% of the surge |
| Checking a claim's key on arrival | That only moves the 5 µs, and producers check only a part of what they run |
| Checking it by a Jacobi symbol | It might save 4% of the surge, but must agree with the curve's library on every key for ever |
| Folding on two cores | Folding falls in the surge, which has no core to spare |
| Faster loading | A member takes 16 µs, of which half is the register's own code, and blocks may use 70% of a slot. Counting its bytes takes 14% and its lookups 13%, so even without both it would miss |
