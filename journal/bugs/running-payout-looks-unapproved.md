# F1422: a running payout is shown as waiting for approval

**Found by** an independent, model-run test of the console.

**How it showed.** It stood at "1 of 2" while it was paid, and officers were offered an approval or a revocation that could do nothing.

**Cause.** The page reads the fund's storage, where a running call has written nothing yet.

**Fix.** The board's pages match the running calls to their proposals.

**Test.** `web/test/payout.test.ts`.
