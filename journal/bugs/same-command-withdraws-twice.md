# F1151: two officers who run one `withdraw` pay twice

**Found by** an independent, model-run test of the treasury.

**How it showed.** 1,400 coins were paid for an invoice of 700.

**Cause.** Each run made up a random name, and so a proposal of its own.

**Fix.** The name follows from the terms and the count of like payments, so runs at one moment meet. A later run is refused while a like withdrawal is open, or if other officers paid one in the last 7 days. The first try refused that payment's own approvers too, which an older test showed to be needless.

**Test.** `tests/regression/run F1151`, and `officers_who_run_one_nameless_withdrawal_pay_it_once_whenever_they_do`.

**Cost.** A second like withdrawal then needs `--id`.
