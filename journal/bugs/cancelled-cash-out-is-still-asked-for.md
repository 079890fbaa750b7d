# F1415: a cancelled cash-out is still called asked for

**Found by** an independent, model-run test of the console.

**How it showed.** The green "You have asked for this" stayed above it. The page also omits the bank's reference, and does not say that "In a bank run" is the last state.

**Cause.** The notice follows the request's transaction, and not the cash-out.

**Fix.** The request's page follows its stage in the fund.

**Test.** `web/test/wallet.test.ts`.
