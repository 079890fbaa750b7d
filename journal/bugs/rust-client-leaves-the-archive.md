# F1061: rust client leaves the archive

**Found by** an independent, model-run test of clients under faults.

**How it showed.** With an archive and another node in `--api`, a short pause of the archive makes `history` fail.

The Rust client moves to the other node, takes its 410 for the answer, and asks no further. With the archive
alone it waits and succeeds, and so does the TypeScript client with both. If the other node is named first,
`history` always fails. With --control both nodes are archives.

**Cause.** `at_fit_node` takes any coded refusal for a sound answer, and asks no other node.

**Fix.** After an error that is one node's own, a read asks all the other nodes, and takes the first answer. If one of those is down and none answers, the error now takes the client's patience to come.

**Test.** [`api/rust_client_leaves_the_archive`](../../tests/regression/cases/api/rust_client_leaves_the_archive.py). Both clients' tests also read one table of remedies, `crates/client/tests/remedies.json`.
