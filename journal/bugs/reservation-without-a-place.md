# F48: reservation without a place

**Found by** an independent, model-run test of the ledger, the VM, the state and the SDK.

**How it showed.** A new reservation got no place while an ended one's computation lived.

**Cause.** Places were capped at `max_live` and the number of reservations, which the older computation still filled.

**Fix.** Under rules 3 the only cap on a reservation's place is the room for its guaranteed step, as the docs say.

**Test.** `and_so_while_the_computations_of_ended_reservations_live` in `crates/ledger/tests/ledger/fairness.rs`.

**Cost.** A steward who reserves and unreserves again and again can have 800 computations live, where it was 508.
