# F2118: page promises a motion that must fail

**Found by** reading the console's code.

**How it showed.** The board's page promised to carry out a new key for a member who had objected.

**Cause.** Nothing can simulate a motion, and the page made none of the ledger's checks.

**Fix.** A node gives each open motion's `obstacle`, from the very function that a block uses. The page, `treasury proposals` and `treasury approve` show it. Listing a take-back now reads its accounts.

**Test.** "a new key to which its member has objected is not promised" in web/test/proposals.test.ts.
