# F3233: a status report was not held to its own figures

**Found by** a model-run test of 0.6.0.

**How it showed.** A report that rejected one payment of 300 as a batch credited the whole file of 1,200. One that counted three rejections and named one credited that one in silence.

**Cause.** The reader dropped the counts and the sums.

**Fix.** [The reconciler](../one-reconciler.md) holds a rejected file to the record's count and sum, and holds back what a report counts but does not name.

**Test.** [`bank/status_report_is_not_held_to_its_counts`](../../tests/regression/cases/bank/status_report_is_not_held_to_its_counts.py), and the tests of `bank/reconcile.rs`.
