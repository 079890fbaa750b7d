# F98: renumbering jams an import

An independent, model-run test of the treasury, sheets and ballots found it.

**How it shows.** The 17th import that shifts ids empties the register, and can never finish.

**Cause, as far as known.** Each correction lengthens a list of aliases in `contracts/register/src/members.rs`, and a chunk prepays a fixed amount in `crates/treasury/src/packing.rs`.

**Test.** `known-bugs/cases/treasury/renumbering_jams_import.py`, which `known-bugs/run F98` runs.

It is open, as there has been no time to try a fix.
