# F81: cut-off node strands money

An independent, model-run test of the API, the clients and the commands found it.

**How it shows.** `transfer` pays a treasury's register through a cut-off node.

**Cause, as far as known.** `crates/cli/src/commands/transfer.rs` takes 503 for "no contract".

**Test.** `known-bugs/cases/api/cut_off_node_strands.py`, which `known-bugs/run F81` runs.

It is open, as there has been no time to try a fix.
