# F131: a waiting vote runs out of units

**Found by** an independent, model-run test of the operators' and officers' tools.

**How it showed.** A vote with the 150 units of 0.1.0 failed if the member's long Cyrillic id had once been corrected,
and the result flipped.

**Cause.** Every read of a row allocated its id and checked it as UTF-8, and a vote read every name that the member had
had.

**Fix.** Stored ids are read as bytes into a fixed array, and a vote stops at the first name that finds its row.

**Test.** `every_vote_fits_the_units_that_the_first_release_prepaid` in `crates/treasury/tests/sandbox/heritage.rs`. The
dearest of its 19 stories takes about 125 units.

**Cost, and what is left.** Dropping the check of UTF-8 alone left 139 units, too near the limit for a vote that waits.
The fixed array gave the rest.
