# F2113: page promises a look alike dividend

**Found by** an independent, model-run test of the clients, the console and a treasury's commands.

**How it showed.** The page promised the dividend "q1" after "Q1" had been paid, which the fund refuses.

**Cause.** To avoid simulating a whole payout, the page repeated two of the fund's checks by hand.

**Fix.** It simulates the approval with 5,000 units, which covers the fund's own checks. Any failure but running out of those is shown.

**Test.** [`console/page_promises_a_look_alike_dividend`](../../tests/regression/cases/console/page_promises_a_look_alike_dividend.py).
