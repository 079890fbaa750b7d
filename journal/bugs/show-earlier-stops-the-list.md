# F1414: "Show earlier" stops the list from updating

**Found by** an independent, model-run test of the console.

**How it showed.** A new payment raised the balance, and got no line.

**Cause.** The first page is frozen so that no gap opens above the earlier ones.

**Fix.** None yet.

**Test.** F1414 in `web/test/open-wallet.test.ts`, which is expected to fail.
