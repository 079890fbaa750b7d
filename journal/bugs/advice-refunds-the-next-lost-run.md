# F1600: advice refunds the next lost run

**Found by** an independent, model-run test of lost bank runs.

**How it showed.** Release 0.4.0 pays Ada in May's run and Ben in June's. The chain is restored from a backup with both
requests and neither run, and upgraded. The refusal names only May's record. The manual's steps for it say to
compare May's file with `bank list`, and to "cancel every other request that waits". That refunds Ben, whom
the bank has paid. Only then does the command mention June's record. With --control the new release wrote both.

**Cause.** Only the earliest lost record was kept, so the refusal named no other.

**Fix.** At first the refusal named every record of 0.4.0 that had no run. The steps by hand have since been [replaced](../lost-bank-runs.md).

**Test.** [`treasury/advice_refunds_the_next_lost_run`](../../tests/regression/cases/treasury/advice_refunds_the_next_lost_run.py).

**Cost.** None.
