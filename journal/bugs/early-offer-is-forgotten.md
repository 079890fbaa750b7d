# F1630: early offer is forgotten

**Found by** an independent, model-run test of the fixes of restores beside followers.

**How it showed.** A restored producer forgets the later final block that a follower showed it before a majority was up.

Producer 0 is restored first. Its follower links to it and shows a later final block with every heartbeat for
8 s. `take_offer` drops each, with no word in the log, since no majority has replied yet. The follower is then
paused for 13 s while the other producers start. They go on from the backup, and replace that block.

With --control the follower is paused 2 s after they have started.

**Cause.** `take_offer` drops a certificate until a majority has replied.

**Fix.** Every node saves such a certificate as soon as it sees it, and a restored producer waits while it has one. See [offers](../offers.md).

**Test.** [`recovery/staggered_restore_misses_a_follower`](../../tests/regression/cases/recovery/staggered_restore_misses_a_follower.py). It goes back by a [restart](../timelines.md), which has replaced the offers.
