# The receipt index

## The problem

A node must find a transaction by its id, and by its sender and nonce. At 50,000 transactions a
second that is 100,000 random keys a second, for ever, on a machine whose two cores also check
signatures and run blocks. The receipts are already in the block log, one list to a block, so the
index needs only to say where. It must also stay true through fork switches, crashes, state sync and
the deletion of old blocks.

## Hints, not facts

The usual design writes a block's entries in a transaction and deletes them when the block is
abandoned. Every fault then needs its own undo, and a missed one gives a wrong status.

Here an entry is a hint: 8 bytes of a salted hash of the key, and 8 bytes of height and position.
The reader opens that block and compares the whole id. A hash collision and an entry left by an
abandoned block both simply fail the comparison. So nothing is updated or undone, blocks that are not
final can go to disk (memory stays flat while finality is stalled), and a crash costs reading again
the blocks above one recorded height. The indexer takes no notices from the replica. It compares
hashes with the log, so it cannot miss one.

Three rules make the answer true:

- Only the confirmed state says that a call waits or runs. A receipt that says so may have been
  overtaken in a block that this node never saw.
- A transaction whose nonce was used has failed only if a different winner can be named. Otherwise it
  may be a copy of one that succeeded before a state sync, and the answer is "unknown here".
- A loser is dated by the first block that held it. With the latest, another copy would turn `final`
  back to false.

A seeded test drives a real ledger through all of those faults and compares every status with a
reading of the blocks. It caught each of three planted bugs: no check of a block's parent, the latest
copy instead of the first, and trusting an open call's receipt. Its one failure on the real code was
that the cache went on answering from a deleted block, which was true but depended on luck.

## Where the hints live

`experiments/receipt-index` feeds 200 blocks of 100,000 transactions to each design, waits for
background work to end, and checks 100,000 lookups. The machine was a 32-core AMD EPYC under a load of
40 to 170 from other work, so trust CPU time and bytes, not the wall-clock columns. Ranges cover
three runs of the sorted runs, and two of each of the others.

| Design | Cores at 50,000/s | Bytes a transaction: kept, written | Peak MB | Median ms a block | µs a hit, a miss |
| --- | --- | --- | --- | --- | --- |
| **sorted runs of our own** | 0.031 to 0.037 | 32, 84 | 63 | 30 to 78 | 25 to 52, 30 to 58 |
| fjall 3.1, 8-byte keys, a table ingested for each block | 0.13 to 0.14 | 61, 105 to 110 | 83 to 88 | 127 to 218 | 39 to 90, 31 to 149 |
| fjall, 8-byte keys, a batch for each block | 0.24 | 69, 225 | 369 | 188 to 229 | 14 to 17, 7 to 8 |
| fjall, whole keys, a batch for each block | 0.26 to 0.29 | 89 to 115, 386 to 433 | 502 to 508 | 237 to 317 | 23 to 27, 13 to 16 |

The runs are flat files of sorted 16-byte entries in checksummed 2 KiB pages, merged eight at a time
on another thread. Keys are uniform, so a search guesses the page from the key's value, and needs no
filter or fence in memory. The salt is there so that a sender cannot grind ids into one page.

The runs won: a quarter of the CPU of fjall at its best, and half the disk. What they cost is about
500 lines of our own, and slower misses, since every run is read. Sending a transaction consults the
index only when it is refused, so misses are rare.

A wrong first reading: with its default options fjall took 570 to 1,000 µs a lookup, which would
have settled the matter unfairly. Partitioning its filters and indexes gave the figures above, and
its lookups are then the faster ones.

## What it still costs

- A lookup in a block that has left the 48 MiB cache decodes all of that block's receipts. With blocks
  of about 100,000 the worst of 200 lookups took 45 ms. Offsets into the log would cure it.
- The ids of all waiting and running calls are in memory, at 72 bytes each plus the map, because the
  state finds them only by nonce and their blocks may be gone.
- The largest runs, of about a billion entries, are not merged. At 50,000 a second with no limit on
  old blocks, a miss reads some seven more runs for each day.

## At 250,000 a second

The figures above are of 16-byte entries. Four things changed, and were measured together ([block-log.md](block-log.md) has the runs):

- **A key is 40 bits of XXH3 with a secret,** where it was 64 of keyed BLAKE3. A clash costs one block read, so the hash need only be
  unpredictable. Key and ordinal then sort as one 64-bit word.
- **Pages hold differences.** An entry takes 6.9 bytes, or 4.9 in the index by account, where keys repeat.
- **Each block is sorted by itself,** where it was merged into one list that every block copied. A large one is sorted on another
  thread, behind a lock that only lookups take, so an event no longer waits for the index.
- **A lookup in a large block reads one batch.** The log now packs an outcome against its batches, so decoding it whole would have cost more than before.
  At first every lookup did, and 9,000 ids in one old block took over 10 s. A run of lookups in one block now decodes it.

Two ideas were dropped. One entry for a sender's 64 nonces would halve the entries, but a lookup by nonce might then read 64 blocks. Not merging
runs that the window will soon drop would save about a third of the time, but every poll of a pending transaction is a miss, which
would read 150 runs and not 25. A filter in memory for each run would allow that, and is the next thing to try.
