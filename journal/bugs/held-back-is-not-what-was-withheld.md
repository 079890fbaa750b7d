# F1444: "Held back" is not what was withheld

**Found by** an independent, model-run test of the console.

**How it showed.** A dividend's page gave one figure for the tax and the remainder, which is easily taken for the tax.

**Cause.** It shows the amount less what was paid.

**Fix.** None yet.

**Test.** F1444 in `web/test/open-explorer.test.ts`, which is expected to fail.
