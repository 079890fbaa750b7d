# F1607: return advises cancelling a stranger

**Found by** an independent, model-run test of lost bank runs.

**How it showed.** A restore loses May's run and Ada's request in it. Ben's new request gets her number, and waits. The bank
returns Ada's payment. `bank return` says that the bank's own reference "is in no file for the bank", and that
`cash-out --cancel` gives it back. That cancels Ben's request. With --control June's run is closed first.

**Cause,** from reading the code. Its check of reused numbers skips requests that are in no run.

**Fix.** The refusal names the member and the amount of the request that waits, and advises no cancel. It leads to the lost run's record, which says whose the payment was.

**Test.** [`treasury/return_advises_cancelling_a_stranger`](../../tests/regression/cases/treasury/return_advises_cancelling_a_stranger.py).
