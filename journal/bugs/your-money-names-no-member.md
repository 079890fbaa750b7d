# F1413: "Your money" does not say whose account it is

**Found by** an independent, model-run test of the console.

**How it showed.** Claiming a second member's link switched accounts without a word.

**Cause.** The page shows neither an id nor an address.

**Fix.** The first page names the member.

**Test.** `web/test/wallet.test.ts`.
