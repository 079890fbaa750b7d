# F1222: producers restored one after another cut the wait for followers short

**Found by** an independent, model-run test of the follower tree.

**How it showed.** Two producers were restored first, and went on 3 s after the third started. The third one's follower turned up after 6 s, and its final payment was gone.

**Cause.** Each counted the wait from its own start. The third then recovered with the other two as witnesses, which ignored its own wait.

**Fix.** The wait runs only while a majority is linked, and from the last new node. While the chain stands still, witnesses do not end it either. See [the search for followers](../finding-followers.md).

**Test.** `tests/regression/run recovery/staggered_restore_misses_a_follower`, and three tests in `crates/sim/tests/cluster/seekers.rs`.

**Cost, and what is left.** A producer on `--trust-disk` that a majority needs now waits for followers even if its witnesses are sound.
