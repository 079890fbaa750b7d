# F1036: change leaves reservation no room

**Found by** an independent, model-run test of changes of the chain.

**How it showed.** A change that leaves no room for a reservation is taken, and the reserved payout then never starts.

A treasury has a reservation, and 20 strangers' computations are live. The producers move to 20 places and
larger steps, of which a block holds one. That should be refused. Each block's units now go to a stranger's
guaranteed step, so the payout waits for as long as those calls last. With --control there are 19 of them.

**Cause,** from reading the code. `has_room_after` checks computations and reservations apart, and never their sum.

**Fix.** Under rules 5, new parameters must leave room for one computation of each reservation beside those that are live. Once they are decided, no other computation takes that room.

**Cost.** A reservation whose computation is live counts twice, so a change that would only just fit must wait.

**Test.** `changes::smaller_blocks_leave_room_for_a_reserved_computation` in the ledger, and `tests/regression/run F1036`.
