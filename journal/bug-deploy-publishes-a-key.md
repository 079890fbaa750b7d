# F145: deploy publishes a key

An independent, model-run test of the clients and the network found it.

**How it shows.** `contract deploy key.json` sends the secret key to the node, and it can end up in a block.

**Cause, as far as known.** `deploy` in `crates/cli/src/commands/contract/mod.rs` does not check that the file is a module.

**Test.** `known-bugs/cases/clients/deploy_publishes_key.py`, which `known-bugs/run F145` runs.

It is open, as there has been no time to try a fix.
