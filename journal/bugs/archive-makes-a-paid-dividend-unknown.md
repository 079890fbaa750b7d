# F1910: archive makes a paid dividend unknown

**Found by** an independent, model-run test of the fixes of sheets and the API.

**How it showed.** The treasurer names an ordinary node and an archive in `--api`, and runs last month's `dividend` again.
The first node has forgotten who used the nonce, so the client now learns that from the archive. It then waits
for that transaction at the first node, and after 30 s says that its outcome is unknown and that it "may still
take effect". Either node alone says "done before". With --control only the first node is named.

**Cause.** client/src/transport.rs `fetch_elsewhere` turns the 410 of `nonce_use` into the archive's `NonceUse::By`, without moving the client. treasury/src/attempt.rs then has the command wait for that id, and wait.rs `watch` asks only the first node, whose 404 is not taken elsewhere.

**Fix.** The fix of F1061 had caused this. The use of a nonce is again read only at the node in use. Other reads of forgotten history still wait for a spare node that is down.

**Test.** [`treasury/archive_makes_a_paid_dividend_unknown`](../../tests/regression/cases/treasury/archive_makes_a_paid_dividend_unknown.py).
