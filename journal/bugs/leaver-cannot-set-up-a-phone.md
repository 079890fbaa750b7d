# F1405: a member who has left cannot set up a new phone

**Found by** an independent, model-run test of the console.

**How it showed.** The page for a new device said "There is no member" to both their id and their address, though their account held money.

**Cause.** It finds an account only through the present register.

**Fix.** The page finds an account by its address, whether or not its member has left.

**Test.** `web/test/wallet.test.ts`.
