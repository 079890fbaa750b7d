# Executing a block of transfers

## The problem

Among 60 producers a block of 100,000 transfers took a second on the clock, and that was most of the wait above the slot ([rate-among-sixty.md](rate-among-sixty.md)). A rate of 120,000 a second
is a block of 240,000, which must go from proposal to vote in a few hundred ms, on two cores that also check the next block's signatures.

## The roofline

The traffic is the bench's: 400,000 accounts of which 20,000 send, four of them a tenth of all, and recipients by Zipf's law. The counts come from walking a trie over those keys.

| Transfers in a block | Accounts changed | Buckets | Branches | MB to hash |
| --- | --- | --- | --- | --- |
| 4,000 | 5,685 | 5,454 | 3,326 | 4.4 |
| 100,000 | 53,148 | 36,367 | 4,369 | 18 |
| 200,000 | 76,265 | 45,072 | 4,369 | 22 |
| 400,000 | 111,553 | 53,569 | 4,369 | 25 |

So the tree's work is nearly constant from 100,000 on, since most of it changes in every block. A binary tree would hash about as much, so the shape, and with it every root, stays.

| For 100,000 transfers, on one Zen 5 core | Least, ms | Why |
| --- | --- | --- |
| applying them | 3.5 | a flat, prefetched table takes 35 ns a transfer from cold caches |
| reading the transactions, and writing receipts | 5 | 30 MB and 19 MB, at about 10 GB/s |
| copying the changed chunks | 3.6 | 18 MB read and as much written |
| hashing them | 3 | BLAKE3 in 16 lanes |
| all | 15 | |

The disk is not on this path. A checkpoint writes the same 18 to 25 MB however many blocks it covers, so its cost for a transfer is set by how often it comes.

## Where the time went

A profile of `blocks 400000 skewed`, on a busy machine: looking rows up in the block's table and waiting for them was the largest part. A recipient's row was read from the tree, decoded, cached, encoded and
written, though nothing depends on it. Then came following dirty links, freeing old chunks, and sorting keys of 32 bytes. Nearly every hot line was a load that missed the processor's cache. BLAKE3's own share was small.
