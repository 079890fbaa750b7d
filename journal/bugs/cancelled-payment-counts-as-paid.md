# F3225: a cancelled payment counted as paid

**Found by** a model-run test of 0.6.0.

**How it showed.** A status report gave one payment the status CANC. The command credited the rejected ones, exited with success and never mentioned it, so its member got nothing.

**Cause.** The reader took every status but RJCT and PART for a payment that was made.

**Fix.** [The reconciler](../one-reconciler.md) knows the statuses that mean paid or under way, and holds back any other.

**Test.** [`bank/cancelled_payment_counts_as_paid`](../../tests/regression/cases/bank/cancelled_payment_counts_as_paid.py), and the tests of `bank/reconcile.rs`.
