# F1429: a member with a key file is told that they have no vote

**Found by** an independent, model-run test of the console.

**How it showed.** They had claimed their account with that file, and could vote by command.

**Cause.** The console takes a key file for its own address, and never for a member's account.

**Fix.** The chain does not lead from a key to its account. So the page asks for the member's id once, checks that their account has the key, and signs for it.

**Test.** `web/test/explorer.test.ts`.
