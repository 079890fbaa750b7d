# F1444: "Held back" is not what was withheld

**Found by** an independent, model-run test of the console.

**How it showed.** A dividend's page gave one figure for the tax and the remainder, which is easily taken for the tax.

**Cause.** It shows the amount less what was paid.

**Fix.** The page shows what was withheld, retained and left over apart, and rows have the columns of `treasury export`.

**Test.** `web/test/explorer.test.ts`.
