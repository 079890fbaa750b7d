# F2369: index deletes the only entries

**Found by** an independent, model-run test of upgrades and restores.

**How it showed.** By reading. Past 12 GiB the index deleted its oldest lines, even those of blocks that were given up.

**Cause.** Lines were taken to be a cache of their blocks.

**Fix.** A file with such lines stays, and does not count against the room.

**Cost.** About one file of 256 MiB for each gap. Lines that go before their blocks are given up are still lost.

**Test.** `the_lines_of_blocks_that_were_given_up_are_never_deleted` in `crates/index/src/accounts/replay/tests.rs`.
