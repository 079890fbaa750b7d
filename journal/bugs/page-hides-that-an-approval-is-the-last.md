# F2114: page hides that an approval is the last

**Found by** an independent, model-run test of the clients, the console and a treasury's commands.

**How it showed.** While another officer's approval waited behind a payout, the page did not say that the next would be the last.

**Cause.** It counted only the approvals that were recorded.

**Fix.** `Board.ahead` reads the contract's line, and counts those too. A call in line can still be cancelled, so the page then says that the approval may be the last. It costs a request for each officer at each refresh.

**Test.** [`console/page_hides_that_an_approval_is_the_last`](../../tests/regression/cases/console/page_hides_that_an_approval_is_the_last.py), and "an approval that waits counts towards the last" in web/test/payout.test.ts.
