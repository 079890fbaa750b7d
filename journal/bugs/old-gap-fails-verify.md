# F1028: `verify` rejects a sound backup with an old gap

**Found by** an independent, model-run test of backups.

**How it showed.** Once a gap that ended within a segment was 65,536 blocks old, the rest of that segment was missing on reading.

**Cause.** Those blocks were unpacked into the log, and not made final before the stretch that is not logged.

**Fix.** The unpacker logs on to a certified block, and makes it final wherever logging pauses.

**Test.** `tests/regression/run backup/old_gap_fails_verify`, which shows the bug on 0.4.0. It takes 23 minutes. `parcels_keep_the_blocks_between_an_old_gap_and_the_end_of_their_segment` in `crates/sim/tests/cluster/backups.rs` is the quick form.

**Cost, and what is left.** None.
