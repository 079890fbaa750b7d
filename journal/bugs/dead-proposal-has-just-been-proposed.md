# F1897: dead proposal has just been proposed

**Found by** an independent, model-run test of the fixes of the console.

**How it showed.** The page of a payment whose id the board had paid on other terms said for good that it "has just been proposed". It had no terms, and no way to revoke it.

**Cause.** The console left such payments out of all its pages, while the fund still called them pending.

**Fix.** Only the list of what waits leaves them out. The proposal's own page shows it, says that it cannot be carried out, and lets its approvers revoke.

**Test.** [`treasury/dead_proposal_has_just_been_proposed`](../../tests/regression/cases/treasury/dead_proposal_has_just_been_proposed.py).
