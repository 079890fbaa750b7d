# F1606: request in line is paid twice

**Found by** an independent, model-run test of lost bank runs.

**How it showed.** The nightly backup is made during a payout, while Ada's cash-out waits in line. May's run then pays it.
After a restore the treasurer exports May again at once, as the manual says. The payout is running again, so
the request has no number yet: the command calls it lost, and renames the record to `.lost`. The payout ends,
the very same request gets its old number, and June's file pays it a second time.
With --control the treasurer waits for the payout to end.

**Cause.** A record that had been given up as `.lost` was never compared with the waiting requests again. The wrong guess was that a request which the chain lacks at that moment never comes.

**Fix.** Such a record counts as a lost run again whenever it proves that it has paid a request that waits. Putting the run back restores its name.

**Test.** [`treasury/request_in_line_is_paid_twice`](../../tests/regression/cases/treasury/request_in_line_is_paid_twice.py).

**Cost.** A member who asks anew for the same amount, and gets the same number, is taken to have been paid. They have been, unless they have settled otherwise.
