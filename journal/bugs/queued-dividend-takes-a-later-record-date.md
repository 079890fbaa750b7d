# F1143: queued dividend takes a later record date

**Found by** an independent, model-run test of the treasury.

**How it showed.** A dividend that is proposed and approved while another payout runs goes by a later register.

Both approvals are in final blocks, and wait in the fund's line. A member then leaves and another joins. The
joiner is paid, and the leaver is not. With --control no other payout runs, and the last approval comes after
the change.

**Cause.** The record date was the register at the start of the first proposal, whatever its signer had seen.

**Fix.** An approval fails if the record date is later than the revision that it names. A waiting call holds no snapshot, so the earlier register cannot be had. See [what an approval rests on](../one-record-date.md).

**Cost.** A first proposal that a change of the register overtakes must be sent again.

**Test.** [`treasury/queued_dividend_takes_a_later_record_date`](../../tests/regression/cases/treasury/queued_dividend_takes_a_later_record_date.py).
