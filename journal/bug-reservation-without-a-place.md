# F48: reservation without a place

An independent, model-run test of the ledger, the VM, the state and the SDK found it.

**How it shows.** A new reservation gets no place while an ended one's computation lives.

**Cause, as far as known.** `crates/ledger/src/rules2/places.rs` allows `max_live` and the number of reservations, which the older computation still fills.

**Test.** `known-bugs/cases/engine/reservation_without_place.py`, which `known-bugs/run F48` runs.

It is open, as there has been no time to try a fix.
