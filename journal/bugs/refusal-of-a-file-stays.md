# F1453: "not a key file" stays after a key is opened

**Found by** an independent, model-run test of the console.

**How it showed.** It stood beside another person's valid key.

**Cause.** The form never clears its error.

**Fix.** None yet.

**Test.** F1453 in `web/test/open-board.test.ts`, which is expected to fail.
