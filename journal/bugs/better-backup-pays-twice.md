# F1601: better backup pays twice

**Found by** an independent, model-run test of lost bank runs.

**How it showed.** The chain is restored from a weekly backup that lacks May's run and its request. The treasurer exports May
at once, as the manual says, which renames its record to `.lost`. The operator then gets hold of the nightly
backup, which has the request, and restores that. The record beside the details proves that the request was
paid, but May is refused, with the advice to use another id. That file pays it again.
With --control the first restore is left out.

**Cause.** A record that had been given up as `.lost` was never compared with the waiting requests again. The wrong guess was that a request which the chain lacks at that moment never comes.

**Fix.** Such a record counts as a lost run again whenever it proves that it has paid a request that waits. Putting the run back restores its name.

**Test.** [`treasury/better_backup_pays_twice`](../../tests/regression/cases/treasury/better_backup_pays_twice.py).

**Cost.** A member who asks anew for the same amount, and gets the same number, is taken to have been paid. They have been, unless they have settled otherwise.
