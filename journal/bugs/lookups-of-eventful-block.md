# F170: lookups of an eventful block kill a node

An independent, model-run test of the upgrade and the engine found it.

**How it showed.** Four lookups at once of transactions in blocks with very many events ran a node with 2 GiB out of memory. Rules 3 bound a new block's receipts, but blocks of rules 1 and 2 stay as large as they are.

**Cause.** Each request that missed the cache decoded the block's whole outcome for itself, 600 MB here, outside every budget. So did each request for a raw or packed block, a signed transaction or an account's history. Streams that name addresses kept four more.

**Fix.** A block's decoded size is known only once it is decoded, so no budget can be asked first. Requests now take turns at reading blocks (`crates/index/src/permit.rs`). One whose outcome proves to take over 16 MiB keeps the turn until it has done with it. The cache frees an oversized block before the next is decoded, and the streams' index keeps no large block.

**Wrong guess.** Reading single receipts from more blocks would not do: a run of lookups decodes the block anyway, and the other routes always do.

**Tests.** `many_requests_hold_one_copy_of_a_large_block_at_a_time`, and `tests/regression/run F170`. The script now has the release of rules 2 make the blocks, since its set-up no longer ends in time under rules 3. With the fix its twelve lookups are answered at a peak of 976 MB.

**Cost.** Reads of blocks that are not cached use one core between them, and wait behind a request that uses a large block. That has not been timed. Lookups in cached blocks of up to 16 MiB take no turn.

**Left.** One request still needs one decoded block and its reply, beside the one block that the cache may keep.
