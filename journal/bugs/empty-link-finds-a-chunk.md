# F39: an empty link found a stranger's chunk

**Found by** an independent, model-run test of the ledger, the VM and the state.

**How it showed.** Someone deployed a module of 61 bytes whose chunk has a hash that begins with 40 zero bits. After the next
checkpoint, every producer stopped at the next dividend, and again at each restart.

**Cause.** A page that a frozen call has not written is a gap: the link of 32 zero bytes. `Skimmer::read` takes the only chunk with
a hash's 40-bit tag, and hashes it later. That is sound for a chunk that is on disk, since it is among the candidates. A gap has no
chunk, so the only candidate was the module.

**Fix.** A gap is never looked up. Nothing wrong was ever stored, so a chain that has stopped goes on under the new binary.

**Test.** `skim::a_gap_is_not_taken_for_a_blob_whose_hash_begins_like_it`, which failed before the fix. It costs nothing.

**The other places that cut a hash short** were read, and none was changed:

| Where | Why a collision changes no answer |
| --- | --- |
| the packs' other reads, their writer and a sync | each candidate is hashed in full; `prune::chunks_whose_hashes_start_alike_are_told_apart` |
| pruning | all chunks with a tag are marked and followed, which only keeps too much |
| the indexes of receipts and accounts | the tag is salted, and each hint is checked against its block |
| a block's table of rows | the address is compared |
| the names of batches that a follower has been sent | it fetches what it then lacks |

**Left.** Each further chunk with a given tag, at 2^40 hashes apiece, adds one read to the lookups of that tag. The block log's index
traces a final block's ancestors by 64 bits of their hashes. To mislead it takes two confirmed blocks at one height that share those
bits, and so a lying leader.
