# F1904: emptying payment reports an earlier one

**Found by** an independent, model-run test of the fixes of nameless payments and the console.

**How it showed.** A payment without --id of a member's whole balance reports an earlier payment as its own, and pays nothing.
A member's job, in a new container each time, passes on each grant of 20. In the second run a proxy answers
the read of a nonce with 502. The command then takes the series' first place again. A payment that empties its
account has no drawn mark, so it is the first run's very transaction, which the command prints as a new
payment. With --control the job passes on 19 coins, and the second run is refused.

**Cause.** named.rs, sign_with_mark drops the drawn mark if `lacks`, which holds for a member's whole balance though the sponsor pays the fee; series.rs, next_name turns a failed read into the first place (`unwrap_or(first)`). The bytes are then the old transaction's.

**Fix.** A payment without a mark draws its name, as before F1009. Its rerun is then not found, but pays again only if the account has been refilled.

**Test.** [`api/emptying_payment_reports_an_earlier_one`](../../tests/regression/cases/api/emptying_payment_reports_an_earlier_one.py).
