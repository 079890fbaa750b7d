# F230: one client followed redirects, and both could print the start of a password

**Found by** an independent, model-run test of the clients, as leads from reading the code.

**How it showed.** TypeScript sent a transaction on to wherever a 307 pointed, and Rust did not. Of `http://till:2027#hush@node`,
both printed `http://till:2027`.

**Cause.** `fetch` follows redirects by default. A `/`, `?` or `#` ends a URL's host, so a user and a password that begins with digits pass
for a host and a port.

**Fix.** Neither follows a redirect. An address with an `@` after its host is shown as its scheme alone. It is not refused, since a key
in a query may hold one.

**Test.** The case with a 307 in `crates/client/tests/refusals.json`, `secrets_go_with_every_route_and_are_never_shown` in
`crates/client/src/endpoint.rs`, and `the start of a password…` in `web/test/proxies.test.ts`.
