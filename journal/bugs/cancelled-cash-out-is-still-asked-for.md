# F1415: a cancelled cash-out is still called asked for

**Found by** an independent, model-run test of the console.

**How it showed.** The green "You have asked for this" stayed above it. The page also omits the bank's reference, and does not say that "In a bank run" is the last state.

**Cause.** The notice follows the request's transaction, and not the cash-out.

**Fix.** None yet.

**Test.** F1415 in `web/test/open-wallet.test.ts`, which is expected to fail. It shows only the first of these.
