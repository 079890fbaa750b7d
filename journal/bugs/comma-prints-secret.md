# F82: part of a secret that holds a comma is printed

**Found by** an independent, model-run test of the API, the clients and the commands.

**How it showed.** A password or key with a comma in `--api` appeared in the error.

**Cause.** The Rust client split its addresses at every comma, and showed a piece that was no URL.

**Fix.** It splits only before `http://` or `https://`, as the TypeScript client does.

**Test.** `secrets_go_with_every_route_and_are_never_shown` in `crates/client/src/endpoint.rs` failed without
the fix.

**Cost, and what is left.** None.
