# F1450: a statement by an earlier id does not say whose it is

**Found by** an independent, model-run test of the console.

**How it showed.** It listed payments under no id or address, while `treasury statement` named the member.

**Cause.** The page asks the register only for the present holder of the id.

**Fix.** None yet.

**Test.** F1450 in `web/test/open-explorer.test.ts`, which is expected to fail.
