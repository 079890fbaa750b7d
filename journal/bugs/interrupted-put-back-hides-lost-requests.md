# F1602: interrupted put back hides lost requests

**Found by** an independent, model-run test of lost bank runs.

**How it showed.** May's file pays Ada and Ben, and the restored backup has only Ada's request. The command that puts the run
back is interrupted while it waits for its block. Run again, it only says that the file cannot be written.
Nothing ever names Ben, who has both the money and the coins. With --control it is not interrupted.

**Cause,** from reading the code. They are printed only after the closing is final, and a rerun takes another path.

**Fix.** The list is worked out from the record and the chain each time, so a rerun or a dry run gives it too. See [lost bank runs](../lost-bank-runs.md).

**Test.** [`treasury/interrupted_put_back_hides_lost_requests`](../../tests/regression/cases/treasury/interrupted_put_back_hides_lost_requests.py).
