# F130: command waits for ever

An independent, model-run test of the clients and the network found it.

**How it shows.** With no `--timeout`, a command whose call is running or waiting never gives up on a node that is current and makes no blocks.

**Cause, as far as known.** `crates/cli/src/send.rs` counts every look as progress.

**Test.** `known-bugs/cases/clients/command_waits_for_ever.py`, which `known-bugs/run F130` runs.

It is open, as there has been no time to try a fix.
