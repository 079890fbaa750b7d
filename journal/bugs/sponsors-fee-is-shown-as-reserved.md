# F1447: the sponsor's fee is shown as a member's reserved money

**Found by** an independent, model-run test of the console.

**How it showed.** A cash-out of 10 read "Reserved 10.00025", though the balance fell by 10. While finality lags, reserved money is also counted in the balance.

**Cause.** The page adds the prepaid fee whoever paid it.

**Fix.** The API names the payer of an open call too, and the page leaves a sponsor's part out.

**Test.** `web/test/payout.test.ts`.
