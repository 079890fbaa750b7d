# F103: passed address inherits

An independent, model-run test of what the project's own records admitted found it.

**How it shows.** A newcomer who was given a member's old address inherits her dividend and replaces her vote.

**Cause, as far as known.** `contracts/treasury-core/src/identity.rs` takes the newcomer for that member under a corrected id.

**Test.** `known-bugs/cases/admitted/upgrade_passed_address.py`, which `known-bugs/run F103` runs.

It is open, as there has been no time to try a fix.
