# F145: deploy published a key

**Found by** an independent, model-run test of the clients and the network.

**How it showed.** `contract deploy key.json` sent the secret key to the node, and it could end in a block.

**Cause.** The command left it to the node to say that a file is no module.

**Fix.** It sends nothing unless the file begins as WebAssembly does.

**Test.** `a_file_that_is_no_module_never_leaves_the_machine` in `crates/cli/tests/nodes/api/commands.rs`.

**Cost, and what is left.** None.
