# F29: follower gives no old block

The project's own records admitted it.

**How it showed.** A follower gave no old block while no majority was connected, and one took 7 minutes for 1,000 old blocks.

**Cause.** It gets old blocks through its upstream or its spares, and in a halt no node gave it a place. A first try did not show that, since the follower had kept a spare from before. One that starts in the halt shows it.

**Fix.** That of F78: in a halt a follower is a spare of a node that is linked to a producer.

**The slow reading did not reproduce.** With four producers and a follower that all kept 16 blocks, the follower gave 1,000 old blocks, one after the other, in 34 s on a loaded machine.
They held 90 MB that do not pack, so that is about the stated rate, at which seven minutes are a gigabyte. A producer takes in at most 4 MiB of pieces a second for its clients, which [history.md](../../docs/internals/history.md#limits) states.

**Test.** `in_a_halt_a_follower_gives_old_blocks_even_if_it_starts_only_then` in `crates/sim/tests/cluster/halts.rs`.
