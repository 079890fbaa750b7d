# F1424: the page promises to carry out what must fail

**Found by** an independent, model-run test of the console.

**How it showed.** It said "would carry this out" of a dividend that the treasury could not pay. Grants, withdrawals, ballots and replacements of keys are alike.

**Cause.** `Board.obstacle` rehearses only actions of the register.

**Fix.** The page simulates the approval of a payment or a ballot. For a payout's last approval it makes the checks with which that begins. A payment whose id is used up is not listed.

**Test.** `web/test/proposals.test.ts`.
