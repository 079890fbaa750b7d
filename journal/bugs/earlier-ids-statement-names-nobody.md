# F1450: a statement by an earlier id does not say whose it is

**Found by** an independent, model-run test of the console.

**How it showed.** It listed payments under no id or address, while `treasury statement` named the member.

**Cause.** The page asks the register only for the present holder of the id.

**Fix.** The statement asks the register who last had the id.

**Test.** `web/test/explorer.test.ts`.
