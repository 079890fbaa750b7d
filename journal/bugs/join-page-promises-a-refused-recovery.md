# F1410: a new phone is promised a recovery that the board cannot give

**Found by** an independent, model-run test of the console.

**How it showed.** After an objection the page still said that the key would work once approved, while `replace-key` was refused.

**Cause.** The page does not read `has_objected`.

**Fix.** None yet.

**Test.** F1410 in `web/test/open-wallet.test.ts`, which is expected to fail.
