# F1130: a state sync filled a disk that had been enough

**Found by** an independent, model-run test of storage and resources.

**How it showed.** A follower fetched 376 MB of state beside 688 MB of old packs, on a disk of 900 MB, and exited at every start.

**Cause.** Nothing is pruned during a sync, and nothing was before one.

**Fix.** If the new state may not fit, the node first gives up every state but the last that it wrote, and prunes with the least slack.

**Test.** The case `recovery/state_sync_fills_the_disk`, which fails on 0.4.0.

**Wrong guess.** Giving up only the earlier checkpoint freed too little, since the replay at the start had written a further state.

**Cost.** On such a disk, a sync that is cut short by a restart begins again.

**Left.** The disk must still hold the last old state beside the new one.
