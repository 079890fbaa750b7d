# F1427: a recovery that is half done is called carried out

**Found by** an independent, model-run test of the console.

**How it showed.** With no key open, the page said nothing of the money that was still in the ballots.

**Cause.** The second call is looked for only with an officer's key.

**Fix.** The latest recovery is unfinished while its second call would succeed.

**Test.** `web/test/proposals.test.ts`.
