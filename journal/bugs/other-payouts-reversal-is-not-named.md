# F3461: another payout's reversal was dropped in silence

**Found by** a model-run test of [the reconciler](../one-reconciler.md) and the fixes that came with it.

**How it showed.** A statement that was given for one payout also reversed a return of an earlier one. The command succeeded without a word of it.

**Cause.** Of other payouts' entries, only returns were named.

**Fix.** Reversals are named too, and so is any unclear entry with a payout's reference.

**Test.** [`bank/other_payouts_reversal_is_not_named`](../../tests/regression/cases/bank/other_payouts_reversal_is_not_named.py).
