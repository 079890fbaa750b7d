# F149: a block that only one node knows as confirmed

An independent, model-run test of clients' records under faults found it.

**How it shows.** A payment that one producer showed as confirmed, just before it was cut off, can be missing from the others' current reads while no majority votes.

**Cause, as far as known.** `crates/replica/src/replica/pulse.rs` leaves a producer's last confirm vote out of its word.

**Test.** `known-bugs/cases/record/confirmed_here_only.py`, which `known-bugs/run F149` runs.

It is open, as there has been no time to try a fix.
