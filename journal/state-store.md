# The state store

## The problem

One structure has to give a root after every block and every step, forks and snapshots in constant time, and checkpoints beside
execution. It has to hold 10 million members within 2 GB, restart within seconds, and free disk while readers hold old states. An
earlier trial chose the shape, a radix-16 trie with buckets of 32 in append-only packs, and left three things open: dirty chunks
stayed in memory, and neither crashes nor sweeping beside writes had been tried.

Figures are from `state_bench` on 2 cores of a shared AMD EPYC, where a dependent cache miss took 243 ns and repeats differ by up to 2×.

The cache that this entry describes has since been replaced: see [resident-state.md](resident-state.md).

## Buckets split by weight as well as by count

With 32 entries a bucket and contract values of 8 KiB, one write could rehash 256 KiB for the price of one. So an entry weighs its
size, at least 128, and a bucket holds 4,096. The shape still depends on content alone. Branches carry the count and weight below
them, so that a removal can tell when to merge without loading siblings; `len` and `rank` come from the same fields.

## Freeing memory that live trees point at

If a link were a plain shared pointer, a checkpoint could free nothing, since the executing state holds nearly every chunk that it
wrote. So a dirty chunk sits in a cell, and the checkpoint empties the cell in place, leaving the hash. Every tree that shares the
cell is relieved at once. The price is a lock and a further cache miss on each level.

## The index knows 40 bits of a hash

10 million members are 1.8 million live chunks, and up to 3.9 million with dead ones.

| Option | Outcome |
| --- | --- |
| whole hashes in memory | Not built: 44 bytes an entry before the table's slack. |
| a key-value engine | Not built: a second store to recover, and a second read on each miss. |
| 64 bits, trusted | Unsound: a contract could find two of its own chunks that collide in about 2^32 tries. |
| 40 bits, as candidates only | **Chosen:** 16 bytes an entry. Each read is hashed anyway, which tells candidates apart. |

The short tag is deliberate. Collisions happen in any large store, and a test finds one in about a million tries, so that path does not
lie unused until an attack. Each full pack has a listing beside it, and a restart with 3.9 million chunks took 0.56 s.

## A chunk's presence says nothing about its children

The tempting rule is that a stored chunk has its whole subtree stored, so that sync may stop at any chunk that it has. Three things
break it: a sync fetches parents first, compaction removes a dead child while its dead parent stays in a fuller pack, and damage
removes anything. Keeping the rule would take durable marks, ordered against each of those.

Instead only the manifest says that a root is whole. A sync reads and hashes what is on disk, and remembers whole subtrees in the
index, for its own lifetime only. Resuming, catching up from an old disk, repairing, and checking roots after damage are then the same
walk. **The cost** is that a sync from an old disk reads the whole local state once.

## Pruning finds the readers by itself

Sweeping from a list of kept roots leaves the caller to name every state that any thread still reads, and a slip would show up much
later as damage. So every tree, value, blob and iterator registers itself, and marking starts from those as well. That costs a
mutex for each new handle. It also rules out changing a tree in place when it has one owner, which is part of why a single insert
takes 3 to 4.5 µs.

The first design had one mark bit, which checkpoints would also set on chunks that they reuse. That loses data: change a key and change
it back during marking, and the reused parent looks visited while its other children are not. There are two bits, and a test forces
that order.

## Speed

Medians in ms for read + update + hash, from single runs. The machine's load varied between them.

| | 400,000 members, 4,000 transfers | 400,000, 100,000 | 10 million, 100,000 |
| --- | --- | --- | --- |
| first version | 9 + 23 + 18 | 32 + 75 + 70 | 626 + 482 + 312 |
| touching a branch's children before using them | 9 + 20 + 14 | 33 + 71 + 54 | |
| and two threads for large work | 6 + 16 + 9 | 25 + 61 + 32 | 464 + 399 + 152 |

- The profile showed BLAKE3 at 17 to 23%, and most of the rest in loads that miss the cache. Overlapping those loads was expected to
  help everywhere, and helped little but hashing.
- Two hashing threads start from opposite ends of the graph and stop where they meet, so no split has to be planned.
- Splitting updates made the recursive frames larger, and the test of the deepest tree overflowed its 512 KiB stack. The descent now
  keeps its path on the heap.
- A cache of 1 GiB in place of 256 MiB looked like the cure for 10 million. Side by side on a heavily loaded machine it gave 1,509
  against 1,709 ms for large blocks and 118 against 121 for small ones, at twice the resident memory. The default stays.
- A small synced write, standing for a vote, had a p99 of 13 to 21 ms beside packs synced every 64 MiB, and 7 to 8 ms once they were synced
  every 4 MiB.

## Hashing side by side

A chunk of a few hundred bytes uses one of BLAKE3's 16 vector lanes. The `blake3` crate has no documented way to hash many inputs together, but its hidden `platform`
module has one, so its version is pinned and a test compares every length up to 10,000 with the plain hash. Chunks are gathered 384 KiB at a time and hashed deepest first.
BLAKE3 fell from 19% to 9% of the profile of blocks of transfers. With 40 whole memories dirty, hashing takes 32 ms, where an earlier run took 52 to 65.

The first version let a shared chunk be walked again while it waited in a batch. A contract that keeps snapshots makes exactly such graphs, and `snapshot_keep` went from 1.6
to 7.2 ns a fuel. Meeting a waiting chunk now ends the batch.

## Cold chunks are not prefetched

With the packs dropped from the system's cache ten times a second, a block's 40 steps took 242 ms, and 657 at worst, against 18. They already run ahead of the
slot, with nearly 2 s in hand, so a prefetch would shorten no wait. It was not built.

## Ten million members

The aim is that 10 million members cost at most twice what 400,000 do, for each member paid and for a block. A member's payment seemed to take 3 to 3.5 times as long.

**Most of that gap was in the measuring.** The smaller figure left out its checkpoint, and both came from nodes that shared a processor's caches with other work. The treasury's
`members` example counts checkpoints and pruning at both sizes. On a quiet machine it gave 3.2 and 3.6 µs before anything was changed.

The profile of a real node paying 10 million was flat: execution 55 to 61%, checkpoints 13 to 17%, pruning 7%, and no function above 6%. But the cache's functions were all over it. The register
as it was listed, the credits as they were written and again as they were swept, and the accounts as they were written each went through a cache of a fifth of their size or less, and were
mostly evicted before a second use. Then the sweep looked every credit up again, to remove it.

Medians of three runs, old and new in turn, on 2 cores of a quiet AMD EPYC (Zen 3). The transfers are 4,000 a block, between uniform accounts.
The old code, run twice in each turn, differed from itself by up to 6%.

| | µs a member, 400,000 | 10 million | Block, ms, 400,000 | 10 million |
| --- | --- | --- | --- | --- |
| before | 3.16 | 3.58 | 25.7 | 57.0 |
| **a bucket that is only passed evicts nothing, and a sweep removes its stretch whole** | 2.46 | 2.81 | 22.2 | 57.8 |
| and cold chunks are read in batches (`experiments/batched-reads`) | 2.61 | 2.98 | 24.0 | 56.8 |

- `remove_range` follows only the two ends of the stretch, and drops the branches between them unread. The roots are the same as before. The first version left the dropped chunks in the
  cache, and a node's peak during a payout to 400,000 rose from about 285 to 326 MB. They are now taken out.
- It costs nothing that was seen elsewhere: at 50,000 transfers a second the busiest of 4 nodes took 1.29 to 1.40 cores before, and 1.22 to 1.28 with both changes.
- **The wrong guess was that cold reads are the cost of a block.** BLAKE3 on single chunks was the largest line of the profile, at 13%. Batches brought all of BLAKE3 down to 6%, and the
  block took as long as before. With call graphs, fetching cold chunks is a tenth of the time.
- Real nodes on the shared machine do not show the gain. Paying and folding 10 million beside the traffic took a node 68 processor seconds before and 68 after, and 53 in a run with batched
  reads and the nodes' files in memory. Those are single runs, and runs of one version differ by as much.
- Huge pages took a block at 10 million from 73 and 75 ms to 65 and 71, on a loaded machine. That does not pay for their memory.

## Still missed

[executing-transfers.md](executing-transfers.md#the-misses) has later figures.

Blocks of uniform transfers take 2.6 times as long at 10 million, and their processor time, with checkpoints and pruning, is 3.6 times. Blocks of 100,000 take 6.6 times as long. The first ratio was 2.2 before the change above, which
happened to help only the smaller state. By arithmetic, 8,000 uniform accounts lie in about 11,500 chunks at 400,000 and 19,000 at 10 million, so the shape alone gives 1.7. At 400,000
the same chunks change again before a checkpoint comes, and at 10 million nearly every one is read, written and later pruned.

No one place is left to fix. Of such a block's processor time, rewriting paths is 23%, looking accounts up 19%, pruning 18% and checkpoints 17%; hashing and freeing are most of the rest. The hottest
lines are loads that miss the processor's cache. Two designs were not built:

- Links that carry no reference count would spare a miss for each sibling of a changed chunk, but dirty chunks would then need a collector of their own.
- A small tree of recently changed accounts in front of the large one would spare rewriting branches. A debit must still read its bucket, and with uniform traffic the merge still rewrites a
  bucket for each account. Every proof would need two paths.

## What the tests were shown to catch

Eleven bugs were planted one at a time, and each failed at least one test: a reused or a new chunk not flagged during marking, one bit
for both flags, a missing sync, a pack removed before the manifest, live handles ignored, a sync during marking ignored, presence taken
for wholeness, a tag taken for a hash, buckets not merged, and a shortened pack unnoticed. One golden root was also reproduced by a
JavaScript program that follows the rule in `docs/internals/state.md`, and that page's verifier was run on 2,858 keys of a real proof.
