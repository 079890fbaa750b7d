# F1423: an approval that has lapsed is called final

**Found by** an independent, model-run test of the console.

**How it showed.** "Your approval is final" stood beside "0 of 2" once the clerk had proposed the same again.

**Cause.** The browser remembers its answer by the proposal's id, which the renewed proposal shares.

**Fix.** A final answer is shown only while the proposal's approvers agree with it.

**Test.** `web/test/proposals.test.ts`.
