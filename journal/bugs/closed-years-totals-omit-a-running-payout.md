# F2391: closed years totals omit a running payout

**Found by** an independent, model-run test of a treasurer's year.

**How it showed.** The totals of a period that is over leave out a payout which still runs, and nothing says so. A dividend begins just before the year's last midnight. By the manual it is in that year's totals. A job prints the tax slips once the year is over, while the payout still runs. They lack the dividend, with no warning, and the same command prints other totals for the same year a little later.

**Cause.** `totals` in year.rs reads only the payments that have landed, and does not look for a running one that began in the period.

**Fix.** `totals` refuses while a payout that began in the period runs, or has landed and is not final.

**Test.** [`treasury/closed_years_totals_omit_a_running_payout`](../../tests/regression/cases/treasury/closed_years_totals_omit_a_running_payout.py).
