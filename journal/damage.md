# Damage

## The problem

Flipping one bit in a stopped node's files, or copying a running node's folder, showed four faults with one root: the node took a
small, derived file for the truth about large, intact ones.

| Done | Result |
| --- | --- |
| a bit in an old block | at 3 or 4 of 12 places the node exited at every start, because the receipt index could not read that block |
| a bit in `checkpoints` | replay began again at block 1, stopped at the first gap, and cut the index there: a follower disowned blocks 81 to 376 |
| `index-*` deleted | 64 intact blocks were forgotten without a word |
| a copy whose index was newer than its blocks | "damaged" at every start |

## One bit

| Option | For | Against |
| --- | --- | --- |
| fetch the record from a peer | mends any damage | a lone producer has no peer, and nobody else holds an inbox or a vote record |
| write small files twice | simple | doubles what the inbox syncs, and does nothing for blocks |
| **let the CRC say which bit** | one place serves every file, with no peer and no restart | weakens the check |

CRC-32's polynomial is primitive, so within 512 MiB no two single bits give the same syndrome. Finding the bit is a walk of one shift for
each bit of the record, and happens only after a failed check.

The catch is that wider damage gives one of those syndromes with a chance of bits / 2^32: 1 in 2,000 for a batch of 256 KiB. Torn writes
are routine, so that would have put wrong bytes into a node sooner or later. The first plan had each caller check a correction against a
hash or a signature. An outcome has neither, so each new record carries 4 more bytes of an unrelated hash (XXH3), which is computed when
it is written and otherwise only to confirm a correction.

Records of format 1 have no such hash. At first only their frames were corrected, which cost an upgraded lone producer a block for one
bit. Adding hashes at the upgrade would not help a bit that had already flipped. Refusing a correction where a record has a sector of
zeros would stop torn writes from passing, but would give up on every module and frozen page. So they are corrected on the CRC's word,
and the large ones are proved by what they mean: a batch and a block by their hashes, state by its hash, the inbox by its signatures, and
an outcome by naming only its own block's transactions. What is left is a chance of at most 1 in 30,000 that wider damage to a vote
record or a certificate passes, and 2^32 / bits for damage that lies wholly inside the output of calls.

One wrong guess: that a flipped bit in a frame is never ambiguous. Bit 27 of the length changes only the top bit of the seal, since the
seal is one multiplication. The test of every bit of a file found it. The least length that fits is taken.

## The index

It was a file of entries that recovery cut back and rewrote. Now it is in memory, and is a function of the log's own records. Each file
of the log gets a listing of those when it ends, which names the file's length, and is made again from the file whenever it is missing,
damaged or of another length. The state's packs already worked so. Nothing is ever cut, so nothing can be disowned, and the index's own
sync, truncation and rewriting are gone. The price is about 200 bytes of memory for each block in the log, and one reading of a log of
format 1 at its first start.

A file ends at each checkpoint. So the part of the log that a restart must scan holds nothing older than the state that it starts from.

A scan follows frames and never searches, since a record found by searching may lie inside a transaction whose sender forged it.

## A failed write-back

The first guess was that the next `fsync` kept failing. It was the next *read*: ext4 leaves the page's extent unwritten and gives EIO
for it until the file system is mounted again, even with `O_DIRECT` and after the cache is dropped. After a remount it reads as zeros.
Taking such a page for zeros let the node start, and lost intact data whenever the error was one that passed.
[What replaced it](bugs/read-error-taken-for-damage.md) leaves the file as it is.

## Backups

`backup` does not talk to the node. Files only grow or are replaced whole, so it opens all of a folder's files between two equal
readings of the manifests, and copies from those handles. Asking the node to pause pruning would have needed a route that changes the
node, on an API with no passwords.

## An upgrade on a full disk

It was only suspected, and three faults lay one behind the other. Each was found by filling a small `tmpfs` with the first release.

| The new release | Because | Now |
| --- | --- | --- |
| could not write its format number | nothing had been freed yet, and no block may go before it is sealed | the old receipt index goes first. It is made again anyway |
| filled that room again within seconds | it indexed blocks that were about to be deleted | blocks outside the window at the start are not indexed |
| with 4 producers, still filled it | it wrote pieces faster than the others confirmed theirs | with under 256 MiB free it seals one segment at a time |

A file of format 1 has 64 MB, and goes only when all its segments are sealed, which for a lone producer takes 40 to 50 MB of room by estimate.
Punching holes in the file would lift that, for disks too small to go on for long anyway.

## A stall that was the bench's

A lone producer's bench had ended three times with "no block has become final". It came back with the bench and the node on one core beside six
busy loops: the message named height 17, and the node's files showed more than 128 blocks. The bench gave each read of a block's outcomes 5 s,
behind its own overdue sending, and began again after each time-out. Each time-out now doubles the next, and the same run ended with every check
passed, once. The message now says which of the two stands still.
