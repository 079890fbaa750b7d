# F1432: some proposals omit what an officer needs to decide

**Found by** an independent, model-run test of the console.

**How it showed.** A plain ballot did not say that votes go by shares. A take-back names no amount, a grant no total, and a replacement of keys no delay.

**Cause.** The sentence has only the action's own fields, and a plain ballot has no rules among them.

**Fix.** None yet.

**Test.** F1432 in `web/test/open-board.test.ts`, which is expected to fail. It shows only the first of these.
