# F367: a damaged producer on `--trust-disk` ignores its follower

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A lone producer lost its last blocks to a zeroed sector. With `--trust-disk` it was ready at once, and made other final blocks at those heights, beside a follower that held the true ones.

**Cause.** The option drops a lock on a block that the disk lacks, but the disk still counted as current, so the producer did not wait for followers.

**Fix.** A lone producer's disk that has lost a locked block counts as an old one. Doing so for any producer caused F377.

**Test.** `a_lone_producer_that_lost_its_last_blocks_to_damage_goes_on_from_a_followers` in `crates/sim/tests/cluster/restored_followers.rs`, which failed without the fix, and `tests/regression/run F367`.
Its first draft damaged one byte, which the log reads past, and so passed without the fix.

**Cost, and what is left.** Such a start waits 4 to 16 s for followers. Without the option that producer still waits for ever, and says only that it is catching up.

**Since then.** The producer names the block that it lacks, in its log and its status: see [marks-and-one-verdict.md](../marks-and-one-verdict.md), and `producers_whose_logs_have_all_lost_a_locked_block_say_so_and_show_nothing`.
