# F1406: "Start again" discards the key that the board is approving

**Found by** an independent, model-run test of the console.

**How it showed.** The board approved the first of two keys. The page never said so, and its passkey did not open the account.

**Cause.** The browser kept one record for each account, and the second key replaced it.

**Fix.** The browser keeps every key that it has made, and the pages look for each. The key also [follows from the passkey](../keys-from-passkeys.md) with no record.

**Test.** "the key that the board approves opens the account" in `web/test/takeovers.test.ts`.

**Cost, and what is left.** A record that 0.4.0 has already discarded does not come back.
