# F1451: the treasury's pages omit public facts

**Found by** an independent, model-run test of the console.

**How it showed.** A payment's title was on no page for members. Returns by the bank, money set aside for cash-outs and the dividends' dates are missing too.

**Cause.** Only the board's page asks for a title.

**Fix.** A dividend's page has its title, and the table shows what was paid. Returns and the money set aside are still on no page.

**Test.** `web/test/explorer.test.ts`.
