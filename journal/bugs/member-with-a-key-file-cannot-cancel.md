# F1443: a member with a key file cannot cancel in the console

**Found by** an independent, model-run test of the console.

**How it showed.** Their own waiting cash-out said "Only its sender can cancel it".

**Cause.** The console takes a key file for its own address, as in F1429.

**Fix.** The page asks whether the sender's account has the open key.

**Test.** `web/test/payout.test.ts`.
