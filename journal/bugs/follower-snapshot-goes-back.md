# F15: a follower on a volume snapshot served an older final height

**Found by** the project's own records.

**How it showed.** A follower whose volume was rolled back in place, and which got no blocks, served a balance without a final payment that it had shown before, marked only as stale.

**Cause.** A node that starts in a halt shows its disk. Nothing on that disk tells a snapshot from a plain restart.

**A first attempt** had it wait for a peer's height. But a restarted follower then got no peer in a halt, and one that was a block behind could not fetch that block.

**Fix.** Both are mended. A node that restarted in a halt [gives places](followers-cancel-lost-in-a-restart.md), and shows its latest certificates to whoever takes one. A follower that has started
shows nothing until it is as far as every peer that leads to a producer, and has one.

**Cost.** A follower that starts while it reaches no producer, even through others, answers 503 where it gave stale answers. No rule can serve that one and refuse the snapshot. `--trust-disk` makes it serve.

**Limit.** If the only producers that it reaches are themselves behind what it had shown, it comes only as far as they are.

**Tests.** `a_follower_on_a_snapshot_shows_nothing_until_it_has_caught_up_though_the_halt_goes_on` in `crates/sim/tests/cluster/halts.rs`, and `tests/regression/run F15`.
`a_follower_on_a_copied_disk_shows_nothing…` demanded that a restarted follower serve with no producer up. It now demands that with one producer up, and the opposite with none.
