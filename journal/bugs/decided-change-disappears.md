# F1441: a decided change disappears from the producers' page

**Found by** an independent, model-run test of the console.

**How it showed.** While finality stalled, a removal that had all its approvals looked as if it had been dropped.

**Cause.** The page reads `proposals`, and a decided change is in `changes`.

**Fix.** A decided change has a card until it takes effect.

**Test.** `web/test/lag.test.ts`.
