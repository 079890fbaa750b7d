# F1453: "not a key file" stays after a key is opened

**Found by** an independent, model-run test of the console.

**How it showed.** It stood beside another person's valid key.

**Cause.** The form never clears its error.

**Fix.** Each file clears the last one's error.

**Test.** `web/test/proposals.test.ts`.
