# F1220: a restore missed a follower whose seed was a follower

**Found by** an independent, model-run test of the follower tree.

**How it showed.** The producers and their site's follower lost their disks. An archive had that follower as its one seed. The restored producers dropped a final payment that it held.

**Cause.** An empty follower had nothing to show, so it kept no link to a producer and named none. The wait also covered only one hop.

**Fix.** Every node names the producers that seek the chain, and their wait begins again with each new node: see [the search for followers](../finding-followers.md).

**Test.** `tests/regression/run recovery/restore_misses_a_followers_follower`, also with `--moved`. In `crates/sim/tests/cluster/seekers.rs` the holder is behind up to eight empty followers, or cannot dial the producers.

**Cost, and what is left.** A restore waits longer. A follower that has restarted and whose seeds are all down is still not found.
