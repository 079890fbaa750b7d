# F1290: an upgrade destroys an index over a gap

**Found by** an independent, model-run test of the indexes, the books and the audit.

**How it showed.** An archive of 0.4.0 had given up a segment, and still served whole histories from its index. After the upgrade, histories, events and books answered 503 for good.

**Cause.** The fix of [F1113](one-request-deletes-all-histories.md) changed the index's keys, and discarded the old index on the assumption that the blocks would give it again. No release had this.

**Fix.** The archive first reads every block that the old index covers. If one is not here, it copies the rows under their new keys, and keeps the state, the hints and the lines. The old keys of events are hashes, which the saved state's list of contracts undoes. The new tree gets its tip last, so a crash leaves the old one whole.

**Rejected.** Converting every index. Old rows lack callees' memos. The conversion takes one from the callee's events, which cannot say which of several calls in a transaction gave it. Running the chain is exact, so it is kept wherever it can be done.

**Test.** `tests/regression/run F1290`, and `every_row_is_converted_if_and_only_if_a_block_cannot_be_read` in the index.

**Cost.** An archive reads its blocks once more at the upgrade. A conversion needs room for a second tree.

**Left.** In a converted entry, a callee that gave different memos in one transaction shows none, and one that gave a single memo shows it on all its payments there. A block that is lost for good between the reading and the new run stops that run. Release 0.4.0 discards a converted index. Damage to an index over a gap still costs all of it, as in 0.4.0, and no backup holds it.
