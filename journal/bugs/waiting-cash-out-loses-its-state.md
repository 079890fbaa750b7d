# F1401: a cash-out or a cancel that waits behind a payout loses its state

**Found by** an independent, model-run test of the console.

**How it showed.** A request that was refused after its wait vanished from both lists. A waiting cancel was offered again after a reload, and one that came too late said nothing.

**Cause.** Only the pressed button held the outcome. The fund records no refusal.

**Fix.** Both are [noted before they are sent](../console-sending.md), and the lists show a refused or lost request. A cancel's nonce follows from its request, so every device sees it, and none can queue another.

**Test.** The last two tests of `web/test/cashouts.test.ts`.

**Cost, and what is left.** Only the browser that asked lists a refusal, while it is among its last 50 transactions: no node lists an account's failed calls.
