# Frozen pages: their size, and how they stay on disk and are freed

## The problem

500 live computations hold 2 MiB each, and a node has 700 MB for everything. Each block resumes 40 of them, and every step's
continuation names the hash of its frozen state. A step rewrites about 32 scattered pages, so a day at 2 s blocks makes more than
200 GiB of page versions, on a disk of 8 GiB. The page size is part of the state root, so it cannot change later.

## Page size

`experiments/frozen-hashing` runs that traffic on the real store. Two runs, on 2 cores of a shared AMD EPYC; times are medians
per block of 40 steps. "Loading" is reading each touched page from the packs, checking its hash, and staging the new version.

| Each step writes | Page | Hashing, ms | Loading, ms | MiB written a block |
| --- | --- | --- | --- | --- |
| 32 scattered words | 1 KiB | 5.5, 5.8 | 13, 14 | 2.0 |
| | **4 KiB** | 5.3, 5.7 | 13, 13 | 5.5 |
| | 16 KiB | 4.2, 5.1 | 13, 17 | 20.2 |
| | whole | 12.5, 16.8 | 28, 43 | 80.0 |
| 32 scattered runs of 4 KiB | 1 KiB | 13.9, 14.5 | 36, 38 | 5.9 |
| | **4 KiB** | 5.3, 5.8 | 17, 17 | 5.5 |
| | 16 KiB | 4.3, 5.2 | 12, 17 | 20.2 |
| | whole | 13.2, 15.8 | 33, 41 | 80.0 |
| a word in every KiB: all is dirty | 1 KiB | 171, 181 | 560, 569 | 84.3 |
| | **4 KiB** | 52, 65 | 146, 182 | 81.1 |
| | 16 KiB | 16, 22 | 49, 74 | 80.3 |
| | whole | 12.6, 16.2 | 38, 49 | 80.0 |

The 500 memories take 1,092,557 chunks of the index at 1 KiB, 273,555 at 4 KiB, 68,544 at 16 KiB and 1,044 whole.

**The wrong guess was that hashing would decide it.** Hashing all 80 MiB whole takes only 13 to 17 ms, and 16 KiB pages hash no
slower than 4 KiB ones while covering four times the bytes. BLAKE3 hashes the 1 KiB pieces of one input side by side, up to 16 with
AVX-512, so small inputs leave most of the vector unit idle. On a processor with narrower vectors, whole hashing would fare worse.

**Writing decides it.** Whole memories write 40 MiB a second for ever, and 16 KiB pages 10, on the disk that also syncs votes;
pruning then copies about 0.4 bytes for each. 4 KiB pages write 2.8. Pages of 1 KiB write less only when a step touches single
words, need four times the index, and take 171 ms to hash when all is dirty, against a target of 100.

So pages are 4 KiB. **What that costs:** a contract that dirties everything is 3 to 5 times slower to step than it would be whole.
Its hashing has a median of 52 to 65 ms, but the worst blocks took 109 and 116 ms, over the target. Dirtied pages never enter the
fee, so 40 such contracts could make every node write 40 MiB a second with any page size. Pruning bounds the space; nothing bounds
the rate except the 40 steps and 2 MiB.

## Where pages live

A frozen memory is a tree from page number to a link to a blob. ([Later](cost-of-a-step.md), 128 pages came to share an entry, and small changes to be kept as patches.) A step loads only the pages that it touches and makes new blobs
for the dirty ones. They stay in memory until a checkpoint writes them to the packs with everything else.

| Option | Outcome |
| --- | --- |
| a file for each computation, updated in place | Not built. A fork switch and the last final state both need old versions, so it would need an undo log, and its own sync and repair. |
| blobs in the graph, cached like any chunk | Built first. The frozen benchmark peaked at 598 MiB resident. |
| blobs in the graph, never cached | **Chosen.** 294 to 333 MiB, and steps got no slower (15 ms a block before, 11 to 12 after, beside other changes). |

Computations take turns over 1 GiB, so a 256 MiB cache had little chance of holding a page until its next use. The system's file
cache serves as well, and gives the memory back when it is needed.

## Confirmed state

The store does not know what is final. It keeps a set of roots, and a checkpoint of a confirmed state is one more root that shares
nearly all its chunks with the last final one. While finality stalls, memory is freed by checkpointing the confirmed state, and disk
by dropping the confirmed root before it. An abandoned fork that was never checkpointed dies with its last reference and never
reaches the disk.

## Freeing

| Option | Outcome |
| --- | --- |
| reference counts on disk | Not built. Each checkpoint would update a count for every child of every new branch, and one miscount after a crash loses data for good. |
| copy all live chunks to a new generation | Not built. It copies the whole gigabyte each time, and needs room for it before it frees any. |
| mark, sweep, and compact packs that are half dead | **Chosen.** It keeps no durable bookkeeping, and frees the emptiest packs first. |

Over 1,200 blocks, 40 minutes of chain, about 6.5 GiB of pages were written over 1,013 MiB live. The packs peaked at 2,481 to
2,634 MiB, six prunings took about 3 s each, and they copied 2.7 GiB in all. Marking reads only chunks that have links, so it never
reads a page.
