# F1414: "Show earlier" stops the list from updating

**Found by** an independent, model-run test of the console.

**How it showed.** A new payment raised the balance, and got no line.

**Cause.** The first page is frozen so that no gap opens above the earlier ones.

**Fix.** The list loads all its shown pages at each refresh.

**Test.** `web/test/wallet.test.ts`.
