# F1427: a recovery that is half done is called carried out

**Found by** an independent, model-run test of the console.

**How it showed.** With no key open, the page said nothing of the money that was still in the ballots.

**Cause.** The second call is looked for only with an officer's key.

**Fix.** None yet.

**Test.** F1427 in `web/test/open-board.test.ts`, which is expected to fail.
