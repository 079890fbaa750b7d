# F3231: a return that the bank had reversed was credited

**Found by** a model-run test of 0.6.0.

**How it showed.** A statement had a payment, its return, and the reversal of that return. The member had the money, and got the coins too.

**Cause.** The reader passed over every debit.

**Fix.** [The reconciler](../one-reconciler.md) nets each reference over all of the payout's reports, and names a later reversal of what it has credited.

**Test.** [`bank/reversed_return_is_credited`](../../tests/regression/cases/bank/reversed_return_is_credited.py), and the tests of `bank/reconcile.rs`.
