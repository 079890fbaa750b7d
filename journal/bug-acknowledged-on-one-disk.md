# F3: acknowledged on one disk

The project's own records admitted it.

**How it shows.** An acknowledged transfer, or a call to an unlocked contract, rests on one disk until its batch spreads.

**Cause.** A node acknowledges once its own inbox is synced. See [second-holders.md](second-holders.md).

**No fix keeps the other promises.** A node that is cut off is promised to take transfers and cancels. It can reach no other disk, so whatever it acknowledges then is on its own alone. It must either
refuse, or depend on that disk. The script is that very case: the follower is the only node that runs.

**What could be done, and was not.** A node that has peers could wait for a keeper, as it does for a call to a locked contract. Every transaction would then cost a second copy, a second sync and a round trip, to close a window of
under a slot. An acknowledgement would still be no promise of two disks, so a sender could do nothing differently: what is saved is what is final, and until then it keeps the signed bytes and sends them again, as both clients do.
That change was not tried.

**What narrows it.** A follower's transactions now leave it in a halt, when it has no place, and at any signal that stops it (F78, F144, F56).

**Tests.** `known-bugs/run F3` shows the loss. `what_a_cut_off_node_acknowledged_survives_a_power_cut_and_a_state_sync` in `crates/sim/tests/cluster/admission.rs` demands the acknowledgement that a fix would have to refuse.
