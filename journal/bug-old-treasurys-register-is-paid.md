# F187: an old treasury's register is paid

An independent, model-run test of the clients found it.

**How it shows.** Through a cut-off node, `transfer` pays a register or ballots that an earlier release's command has just made, 1 time in 16, where it should refuse.

**Cause, as far as known.** Only this release's commands give no contract an address that could be a key's.

**Test.** `known-bugs/cases/connectors/old_treasurys_register_is_paid.py`, which `known-bugs/run F187` runs.

**Why it stays open.** To a node that has missed the deployment, that address is exactly like a new key's: a valid point, with no row. So the command
must pay both or neither, and paying a new key in a halt is promised. What is left is a rule by which a transfer to a register fails in its block. There
was no time to try that. It puts a look-up of the recipient's module into every transfer.
