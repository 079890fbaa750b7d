# F187: an old treasury's register is paid

An independent, model-run test of the clients found it.

**How it shows.** Through a cut-off node, `transfer` pays a register or ballots that an earlier release's command has just made, 1 time in 16, where it should refuse.

**Cause, as far as known.** Only this release's commands give no contract an address that could be a key's.

**Test.** `known-bugs/cases/connectors/old_treasurys_register_is_paid.py`, which `known-bugs/run F187` runs.

It is open, as there has been no time to try a fix.
