# F1909: page promises what a payout will spend

**Found by** an independent, model-run test of the fixes of nameless payments and the console.

**How it showed.** While a payout runs, a proposal's page promises a payment for which that payout leaves no money.
The treasury holds 10,000, and a dividend of 9,000 is running. `treasury approve` refuses a withdrawal of
5,000, since the treasury will be short. console.md says that the page tells of an approval that would fail.
It says that this one "would carry this out". With --control the withdrawal is of 500.

**Cause.** web/client/board.ts, #failure: it goes by the confirmed balance, and does not count the running payout, as the command does.

**Fix.** `Board.ahead` goes through the fund's line, and the page takes the payments that run or wait there from the balance. One whose approval may have lapsed is left out, and the page promises nothing for certain while any call goes first.

**Test.** [`console/page_promises_what_a_payout_will_spend`](../../tests/regression/cases/console/page_promises_what_a_payout_will_spend.py), and "a payment for which the payout leaves no money is not promised" in web/test/payout.test.ts.
