# F1205: a large view reads as none

**Found by** an independent, model-run test of contracts' authors and the clients.

**How it showed.** TypeScript's `view` gave `null` for 90,000 rows.

**Cause.** A node with no room for the JSON sends only the bytes, with `result` null.

**Fix.** The client decodes those bytes itself, by the contract's present interface. Only an empty output and an empty option are null. `web/test/vectors.test.ts` holds the decoder to the shared vectors.

**Test.** `tests/regression/run F1205`.

**Cost.** Under 1 KB more in the console's compressed script.
