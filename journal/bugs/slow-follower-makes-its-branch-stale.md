# F840: a slow follower made its whole branch stale

**Found by** the [rehearsal on 103 machines](../three-thousand-nodes.md). Followers left an upstream that kept them waiting 1,115 times during the load. Half of them were less than 0.75 s behind the producers when they did.

**Cause.** A follower passes blocks on before it has run them, but the word of the chain that it gave named only the blocks that it had run. A node ignores word of a chain that is behind its own final block.
So those below a slow follower had every block and no word. They called their answers stale, gave no word to their own followers, and all left at once. Each then sent its pending transactions again.

**Fix.** A follower passes on its upstream's word as it comes, with the age that it then has. The word says how far the chain had come at some moment, which is true whether or not the messenger has run those blocks.
Each node still counts a word only once it has reached the blocks itself.

**Test.** `a_follower_that_is_slow_to_run_blocks_leaves_those_below_it_fresh_and_in_place`, in `crates/sim/tests/cluster/freshness.rs`.

**Cost.** A slow follower now keeps its branch until it is more than 8 blocks behind. Meanwhile it admits what they forward against its own older state. So a payment from money that has only just arrived may have to be forwarded again. That is only reasoned.
