# F1449: the transaction of a change of the chain shows no request

**Found by** an independent, model-run test of the console.

**How it showed.** Its page said "succeeded", with only a sender and a nonce.

**Cause.** The page has no case for the action `change`.

**Fix.** The page describes each step of a change.

**Test.** `web/test/lag.test.ts`.
