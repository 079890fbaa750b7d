# F16: old commands skip checks

The project's own records admitted it.

**How it shows.** With the commands of 0.1.0, a returned id gets its lost key back and is paid there, and a refused import leaves the register half loaded.

**Cause, as far as known.** Only the client checks, in `crates/treasury/src/retirement.rs`, and not the contract.

**Test.** `known-bugs/cases/admitted/returned_id_old_address.py`, `known-bugs/cases/admitted/refused_import_half_loads.py`, which `known-bugs/run F16` runs.

It is open, as there has been no time to try a fix.
