# F2158: a reserved call bars a new price

**Found by** an independent, model-run test of the fixes of order and of late approvals.

**How it showed.** A chain had room for exactly `max_live` computations, and all were running, one of them a reserved contract's. A change of `unit_price` alone was refused for lack of room.

**Cause.** New parameters had to [leave room for every reservation](change-leaves-reservation-no-room.md), so one whose computation was live counted twice.

**Fix.** Only idle reservations count, as they do when an open place is given.

**Test.** The case `contracts/reserved_call_bars_a_new_price`.
