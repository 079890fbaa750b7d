# F1424: the page promises to carry out what must fail

**Found by** an independent, model-run test of the console.

**How it showed.** It said "would carry this out" of a dividend that the treasury could not pay. Grants, withdrawals, ballots and replacements of keys are alike.

**Cause.** `Board.obstacle` rehearses only actions of the register.

**Fix.** None yet.

**Test.** F1424 in `web/test/open-board.test.ts`, which is expected to fail. It shows only the first of these.
