# F1229: follower calls a lost branch current

**Found by** an independent, model-run test of the follower tree and catching up.

**How it showed.** After a restore, a follower calls abandoned confirmed blocks current, and denies those of the live chain.

Two of five producers are down, so blocks are confirmed but not final. The other three lose their disks, and
are restored from a backup that has every final block. A follower is down meanwhile. When it returns, its own
rounds are higher than the new ones, so it takes every word for one that it has reached.

With --control the follower goes down at the start of the stall.

**Cause.** A word of freshness names only rounds, and a restore takes the rounds back.

**Fix.** A follower counts its upstream's word only if that upstream has named or fed a round as late as the follower's last confirmed one.

**Cost.** Such a follower answers 503 until the restored chain has passed its rounds, or its `data` is emptied.

**Test.** [`recovery/follower_calls_a_lost_branch_current`](../../tests/regression/cases/recovery/follower_calls_a_lost_branch_current.py).
