# F68: after a restart a state sync turned to another state

**Found by** an independent, model-run review of the code.

**How it showed.** A follower that was restarted during a sync ended with a later state than the one that it had begun.

**Cause.** Its first question after the restart was for its peer's latest state. The offer moved its one lease there, and the peer dropped the old state.

**Fix.** An offer moves no lease. That moves when the node first asks for chunks of another state.

**Test.** `thin::a_restart_does_not_make_its_only_source_drop_that_state`, which failed with the offer moving the lease again.

**Cost.** Such an offer gives the size of the state that is leased, which is only shown.
