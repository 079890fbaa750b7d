# F1413: "Your money" does not say whose account it is

**Found by** an independent, model-run test of the console.

**How it showed.** Claiming a second member's link switched accounts without a word.

**Cause.** The page shows neither an id nor an address.

**Fix.** None yet.

**Test.** F1413 in `web/test/open-wallet.test.ts`, which is expected to fail.
