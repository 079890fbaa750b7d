# F1432: some proposals omit what an officer needs to decide

**Found by** an independent, model-run test of the console.

**How it showed.** A plain ballot did not say that votes go by shares. A take-back names no amount, a grant no total, and a replacement of keys no delay.

**Cause.** The sentence has only the action's own fields, and a plain ballot has no rules among them.

**Fix.** The page gives a ballot's weights, the totals of a grant and a take-back, a new key's exact delay, and the register's totals after a change.

**Test.** `web/test/proposals.test.ts`.
