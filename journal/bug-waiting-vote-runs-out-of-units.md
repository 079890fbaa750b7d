# F131: waiting vote runs out of units

An independent, model-run test of the operators' and officers' tools found it.

**How it shows.** A vote that waits across the upgrade, or that the commands of 0.1.0 send, runs out of units if the member's long id was once corrected.

**Cause, as far as known.** 0.1.0 prepays 150 units, and `names` in `contracts/treasury-core/src/identity.rs` needs more.

**Test.** `known-bugs/cases/operators/upgrade_waiting_vote_out_of_units.py`, which `known-bugs/run F131` runs.

It is open, as there has been no time to try a fix.
