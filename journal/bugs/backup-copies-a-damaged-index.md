# F2173: backup copies a damaged index

**Found by** an independent, model-run test of the fixes of indexes and of mending.

**How it showed.** A backup of an archive with a damaged index is called sound, and restores without its oldest histories.

The archive has given up a segment, so its index by account is all that is left of that. One sector of the
index goes bad. `backup` hashes the bad bytes into its manifest, and `backup verify` calls it sound, so
nothing tells the operator to keep the last good backup. With --control no sector goes bad.

**Cause.** The index was copied byte for byte, and the manifest hashed the copy.

**Fix.** `backup` and `backup verify` read its trees, its hints and the lines of the given-up blocks (`crates/index/src/accounts/inspect.rs`), and fail on damage.

**Cost.** They read the index once more, which was not measured. An archive with such damage gets no full backup until its index is restored or moved away.

**Test.** [`backup/backup_copies_a_damaged_index`](../../tests/regression/cases/backup/backup_copies_a_damaged_index.py).
