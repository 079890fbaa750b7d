# F3210: `--trust-disk` turns a follower away, and discards the payment that it holds

**Found by** a model-run test of 0.6.0.

**How it showed.** A lone producer was restored with settings that did not list its follower. It refused the follower's dial, heard of no later block, and began a timeline.

**Cause.** `listen_to_followers` saw only links, and not the dials that the transport had refused.

**Fix.** The transport keeps the first key that it has turned away. The start then stops before any restart, and names that key and the restart by hand.

**Test.** [`recovery/lone_restart_turns_its_follower_away`](../../tests/regression/cases/recovery/lone_restart_turns_its_follower_away.py).
