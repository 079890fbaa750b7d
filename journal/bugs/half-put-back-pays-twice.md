# F1661: half put back pays twice

**Found by** an independent, model-run test of the second fixes of approvals and bank runs.

**How it showed.** The story of treasury/request_in_line_is_paid_twice, with one more member. May's run pays Ben, who asked
before a payout, and Ada, whose request waited in line when the backup was made. After a restore the
treasurer exports May again at once. That puts the run back with Ben alone, so its record is never compared
again. Ada's very request gets its old number, and June's file pays it a second time.
With --control the treasurer waits for the payout to end.

**Cause,** from reading the code. A record whose seal the chain has is never compared with the waiting requests.

**Fix.** Every export compares every record with every request, whatever was put back before. See [lost bank runs](../lost-bank-runs.md).

**Test.** [`treasury/half_put_back_pays_twice`](../../tests/regression/cases/treasury/half_put_back_pays_twice.py).
