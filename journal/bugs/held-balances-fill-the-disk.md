# F1121: a stranger's reads of balances filled a producer's disk

**Found by** an independent, model-run test of storage and resources.

**How it showed.** About 35 free requests held eight states while long calls changed their memory, and the producer stopped with "No space left". Further starts failed too.

**Cause.** Each request renewed its hold without end, and nothing looked at the free room. Peers' leases of state had the same fault. After a start, the log was written before anything was pruned.

**Fix.** `Hold`, in the state's store, bounds what an old state costs by what has been written since. Pins and leases both end when the disk has no room for twice that. A pin also ends after 10 minutes, a request that is under way cannot revive one, and only one stays while much state is unwritten. A start on a tight disk prunes first.

**Test.** The case `recovery/held_balances_fill_the_disk`, which fails on 0.4.0. Also `holds_that_end_when_they_are_not_affordable_fill_no_disk_and_last_on_a_roomy_one` and `no_use_keeps_a_pinned_state_for_over_ten_minutes`.

**Other ways.** Holding nothing below some amount of free room would deny large reads on a quiet chain, where a hold costs nothing.

**Cost.** On a tight and busy disk a client may get 410 and begin again, and a peer may have to turn to a later state.
