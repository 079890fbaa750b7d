# F1416: a member's first page omits a payment that is not final

**Found by** an independent, model-run test of the console.

**How it showed.** While finality lagged, it showed the old balance and no line for a payment that a block held.

**Cause.** It lists only final history.

**Fix.** The first page lists this browser's payments that are not final. Another device's show once they are.

**Test.** `web/test/lag.test.ts`.
