# F1124: a node that had mended unreadable state stopped after every start

**Found by** an independent, model-run test of storage and resources.

**How it showed.** With lasting read errors in one pack, a follower served every balance and then exited within 15 s.

**Cause.** The unreadable copies stayed in the index. A pruning that knew a child only by its tag could not find the good copy.

**Fix.** An unreadable copy leaves the index once its twin has been read. A marking that fails is tried once more, with whole hashes.

**Test.** The case `recovery/mended_state_stops_the_node_again`, which fails on 0.4.0.
