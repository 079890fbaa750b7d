# F1409: "Set it up again" offers a replaced key

**Found by** an independent, model-run test of the console.

**How it showed.** The page promised that the old key would work once it was approved, though it can never return.

**Cause.** The page offers the last key that the browser made, without asking whether the account has lost it.

**Fix.** The API lists an account's former keys, and the page offers none of them.

**Test.** `web/test/devices.test.ts`.
