# F2301: a late allowance takes the place of its correction

**Found by** reading the rules of [dated approvals](../dated-approvals.md).

**How it showed.** The last approval of an allowance arrived after the board had set another, and was carried out.

**Cause.** Only a replacement of keys ended the motions that were signed before it.

**Fix.** The ledger keeps the date of the order that set the allowance. Earlier motions for an allowance have then lapsed.

**Test.** `an_allowance_ends_those_that_were_proposed_before_it` in the ledger.
