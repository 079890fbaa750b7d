# F1428: the console refuses a key file that has a passphrase

**Found by** an independent, model-run test of the console.

**How it showed.** The pages of proposals and ballots said "this is not a key file". So did those of the key and of a cancel (F1442).

**Cause.** `Key.fromFile` reads only plain keys.

**Fix.** The form asks for the passphrase.

**Test.** `web/test/explorer.test.ts`.
