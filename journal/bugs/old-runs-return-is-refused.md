# F1603: old runs return is refused

**Found by** an independent, model-run test of lost bank runs.

**How it showed.** Release 0.4.0 pays Ada. The chain is restored from a backup with her request but no run, and upgraded. The
treasurer follows the refusal's steps, so the request is `exported` again. The bank then returns the payment.
`bank return` refuses the reference on the bank's statement, and `bank list` shows one that the bank never
saw. With --control the new release wrote the record.

**Cause,** from reading the code. The run that stands in for it counts as reusing numbers.

**Fix.** No run stands in any more. The old run is put back from its own file, and keeps its references. See [lost bank runs](../lost-bank-runs.md).

**Test.** [`treasury/old_runs_return_is_refused`](../../tests/regression/cases/treasury/old_runs_return_is_refused.py).
