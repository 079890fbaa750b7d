# F11: reused id stays one member

The project's own records admitted it.

**How it shows.** A reused id stays one member: a newcomer with 1 share turns 90 yes into 90 no. An import that was half loaded loses statements.

**Cause, as far as known.** `contracts/treasury-core/src/identity.rs` has only the id to go by for members of 0.1.0.

**Test.** `known-bugs/cases/admitted/upgrade_reused_id.py`, `known-bugs/cases/admitted/upgrade_half_loaded_import.py`, which `known-bugs/run F11` runs.

It is open, as there has been no time to try a fix.
