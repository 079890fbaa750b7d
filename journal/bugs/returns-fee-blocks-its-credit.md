# F3462: a bank's fee for a return was taken for its reversal

**Found by** a model-run test of [the reconciler](../one-reconciler.md) and the fixes that came with it.

**How it showed.** A fee of 3 had the return's details and a code of the bank's own. The return of 300 was held back, and naming it by hand was refused too.

**Cause.** The new reconciler counted any debit with a return's details as a reversal. No release had this.

**Fix.** Such a debit counts only if it is marked as a reversal, or has the payment's amount or the return's.

**Test.** [`bank/returns_fee_blocks_its_credit`](../../tests/regression/cases/bank/returns_fee_blocks_its_credit.py).
