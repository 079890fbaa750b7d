# F3222: a node that was fetching a state at a restart goes on to that lost state

**Found by** a model-run test of 0.6.0.

**How it showed.** A follower joined a restart, finished the state sync of the old timeline, and then stopped for good.

**Cause.** The join left the file `sync-target`, whose certificate nothing checked again.

**Fix.** `store/src/files.rs` classes every file of the data, a join removes those of one timeline, and the simulator fails on an unclassed one. A saved target's certificate is checked again, for homes that joined under 0.6.0. The review of the files also found that a proof of a double vote from a lost epoch could name another producer, so those go too.

**Test.** [`recovery/unfinished_sync_revives_a_lost_state`](../../tests/regression/cases/recovery/unfinished_sync_revives_a_lost_state.py).
