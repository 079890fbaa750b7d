# Where a node's memory goes

## The problem

A producer has 700 MB with a gigabyte frozen. Three minutes into dividend day, with the heaps nowhere near full, one already held 600 to 730.
The bounded parts add up to far less: a cache of 192 MiB, 96 MiB of dirty chunks, and 48 MiB of recent blocks.

**The wrong guess was the cache.** The same binary, with one producer on the same scenario, on a heavily loaded machine:

| The allocator's huge pages | Resident, MB | Highest | 4,000 transfers, ms | 100,000 |
| --- | --- | --- | --- | --- |
| on, freeing only whole ranges of 2 MiB (its default) | 729 | 733 | 18.8 | 174 |
| on, freeing any range | 499 | 665 | 21.5 | 198 |
| **off** | 423 | 601 | 22.7 | 211 |

The memory is from single runs, read at different heights. The times are from the ledger's `blocks` example, one run each on 2 cores of a quiet machine.
A node that had just started held 152 MB with them and 57 without. Copy-on-write leaves a few live chunks in nearly every 2 MiB, so almost nothing could be given back.

They are off. **That costs a fifth of the ledger's speed**, which is 4 ms of an ordinary block's 2,000. An operator with memory to spare can set `MIMALLOC_ALLOW_THP=2`,
which makes blocks about a sixth faster for some 300 MB more.

## Passing memory

With `block_units` at a million, one block folds 328,000 credits, and a node went from 396 to 876 MB for it. The fold held all its rows and changes at once, and
`borsh::to_vec` gives each value a buffer of 1 KiB, however small it is. Encodings are now allocated to size, and credits go in slices of 4,096.
With those changes and huge pages off, a fold of that size took a node from 317 to 424 MB. The threads that share large updates used to be started for each one, leaving their pages behind; they now stay.

## Modules

Loading was timed only at 25 KB and 250 KB, which hid the worst case: 512 data segments of 9 bytes, one on each page, made 2 MiB from a module of 5 KB.
A block may start 2.5 MB of distinct code and holds it all, so by arithmetic one block could have pinned a gigabyte. Initial memory is now a list of pieces, until a
page's pieces weigh 512 bytes. That shape loads at 28 ns a byte and holds 26 times its size; the slowest of eight shapes went from 96 ns a byte to 51.

The cache's weights had also left out tables, segments and names, so a tiny module with 32 KiB of tables weighed almost nothing. They count now, and a block does not hold such modules.

## Without finality

Two single runs had ended 25 MB apart after 15,000 blocks, one with finality and one without, which suggests 1.7 KB a block. Resident memory is too blunt for that:
between samples 40 s apart it moves by up to 9 MB either way. So one producer of each kind of network ran under heaptrack, with the system's allocator, for 16,800 blocks of 25 ms.
The load was 400 transfers a second; without finality the bench ended after about 12,400 blocks.

| At the heap's peak, MB | With finality | Without | Bytes a block |
| --- | --- | --- | --- |
| the store's index, and the listing of its open pack as it is sealed | 16.8 | 16.7 | |
| the API's list of blocks that are not final, and its copies | under 0.3 | 3.2 | 195 |
| the replica's chain, by height and by hash | under 0.3 | 2.1 | 130 |
| the inbox's marks | under 0.3 | 1.7 | 105 |
| everything | 26.6 | 33.1 | 400 |

The first row is the largest growth in both, and a pruning ends it. The second was a fault: every snapshot copied the whole list, so each block cost more than the last,
3.5 MB of copying after a day. Snapshots now share it in pages of 256, which leaves 80 bytes a block. Side by side in the network without finality, a node with
that change ended at 68 MB and one without it at 80, though they were 6 MB apart from the first sample.

The 320 bytes that remain are not bounded. Until a block is final, a vote or a certificate may name it by hash, a reader must be told if a fork has replaced it, and its
transactions must return to the pool if it is undone. All three could be read from the disk instead, but 14 MB a day, in a state that calls for an operator anyway, does not pay for that.

### When the test of it failed

The simulator's `no_finality` allows 500 bytes a block, and rose to 623 with a change to admission. The first guess, that admission kept other producers' batches, was wrong.
A throwaway allocator that named the owner of each freed byte showed two things. The change had only moved the run's course, so that the weighed node held a running call's 132 pages,
which count as 135 bytes a block. And the true growth had crept up to 490, so the test had no slack left. The test stays as it was, and the growth was cut:

| Holder | Change | Bytes a block: before | After |
| --- | --- | --- | --- |
| the chain by height | grows by a sixteenth, and does not double | 157 | about 90 |
| the chain by hash | a table of heights, with no second copy of each hash | about 60 | about 15 |
| the checked batches, until their bound | two generations of a set, and no queue | about 50 | about 30 |
| the inbox's marks | a block's height, and not its hashes | about 20 | about 6 |
| the whole node, measured, with those pages | | 623 | 469 |

The figures with "about" come from the sizes of the types.
