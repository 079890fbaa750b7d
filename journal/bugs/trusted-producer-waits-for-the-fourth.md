# F377: three of four on `--trust-disk` make no block if one has a damaged log

**Found by** an independent, model-run test of the changes to history. The fix of F367 caused it.

**How it showed.** With one producer down and one damaged, the three made no block, where they had gone on in 7 s.

**Cause.** The damaged disk counted as an old one. Its producer had witnesses enough to wait for, and they, just restarted, lacked a majority of answers. That is the stall of F21, from which `--trust-disk` is no way out.

**Fix.** The fix of F367 now holds only for a lone producer.

**Test.** `three_of_four_go_on_though_one_lost_its_last_blocks_to_damage` in `crates/sim/tests/cluster/restored_followers.rs`, which failed without the fix, and `tests/regression/run F377`.

**Cost.** If every one of several producers loses the same last blocks to damage, they do not wait for a follower, unless `data/chain/COPY` is created.

**Since then.** The deadlock is mended, so the fix of F367 holds for any producer again: see [marks-and-one-verdict.md](../marks-and-one-verdict.md), and `trusted_producers_that_have_all_lost_their_last_blocks_do_not_replace_a_followers`.
