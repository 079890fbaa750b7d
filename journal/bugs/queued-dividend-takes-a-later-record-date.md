# F1143: queued dividend takes a later record date

**Found by** an independent, model-run test of the treasury.

**How it showed.** A dividend that is proposed and approved while another payout runs goes by a later register.

Both approvals are in final blocks, and wait in the fund's line. A member then leaves and another joins. The
joiner is paid, and the leaver is not. With --control no other payout runs, and the last approval comes after
the change.

**Cause,** from reading the code. Probably the register is pinned when the call runs, and not when it was signed.

**Fix.** None has been tried yet.

**Test.** [`treasury/queued_dividend_takes_a_later_record_date`](../../known-bugs/cases/treasury/queued_dividend_takes_a_later_record_date.py), which is expected to fail.
