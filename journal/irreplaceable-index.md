# An index that is never thrown away

The index by account was built as a cache: whatever went wrong, it was deleted and made again. But once an archive has given up blocks, the index is all that is left of them.
Six ways led to that deletion or to a wait for ever: an upgrade, a restore, a jump, damage, a failure to index one block, and a restart. The first fix (F1290) mended one of them, and caused four more bugs.

## The design

- **One ground for deleting.** A survey must have read every final block. Only failures that lie in the index's files ask for one, since any other would recur.
- **Flaws are recorded.** A converted index, or one with unknown heights, says so beside its tip. It is made again once the survey passes, so a block that is missing for a moment costs nothing for good.
- **The node's states are a second way forward.** The index copies one of the node's checkpoints to pass a gap, to go back after a restore, or to replace its own damaged state.
- **An index that is ahead is not wrong.** It serves up to the final block while its stamp there is the chain's. That also keeps it while a node mends its state.
- **A full backup holds it** once blocks have been given up, and `restore` gives the best one to a home that has a worse one or none. Any copy from after the gap will do, since later blocks can be run.
- **One row for each entry**, so no call makes a row too large, and a page reads only what it gives.

## What was not taken

- Saving at a clean stop. A kill would still have lost up to 1,024 blocks, so it saves after each segment.
- Listing the transfers of blocks that cannot be run. Contracts' payments would be missing from such a list without a word.
- One summed entry for a callee's payments. It loses whom it paid, and many small calls would still fill a row.

## Cost

None of this was measured. An archive that has caught up saves every 64 blocks instead of every 1,024, so small runs of hints are now merged beyond the top level. A row has 4 more bytes of key.
Before an index is made again every block is read once more. A converted index is unavailable a second time when its blocks come back.

## Left

A continuous backup does not hold the index. If an archive lacks blocks and then loses its index, or its rows are damaged, and it has no full backup since the gap, it lists nothing from the gap up to that moment, and `treasury books` fails there.
The same goes for an index of 0.2.0, and for a restore after which none of the node's saved states is among those that the index has passed. Another archive's folder mends all three.

## Tests

`tests/regression/run converts/ indexes/`, the tests of pages in `crates/index`, and `crates/audit/tests/hostile.rs`, which now indexes the chains of generated contracts.
