# F1036: change leaves reservation no room

**Found by** an independent, model-run test of changes of the chain.

**How it showed.** A change that leaves no room for a reservation is taken, and the reserved payout then never starts.

A treasury has a reservation, and 20 strangers' computations are live. The producers move to 20 places and
larger steps, of which a block holds one. That should be refused. Each block's units now go to a stranger's
guaranteed step, so the payout waits for as long as those calls last. With --control there are 19 of them.

**Cause,** from reading the code. `has_room_after` checks computations and reservations apart, and never their sum.

**Fix.** None has been tried yet.

**Test.** [`changes/change_leaves_reservation_no_room`](../../known-bugs/cases/changes/change_leaves_reservation_no_room.py), which is expected to fail.
