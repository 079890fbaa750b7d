# F1905: emptying twins both report one payment

**Found by** an independent, model-run test of the fixes of nameless payments and the console.

**How it showed.** Two machines that pay a member's whole balance at once each report a new payment, and only one is made.
payments.md says that a command without --id makes a new payment or none, and never reports another as its
own. A payment that empties its account has no drawn mark, so both machines sign the very same transaction.
The chain is held until both have sent. With --control they pay 19 of the 20 coins, and the loser says that it
paid nothing.

**Cause.** named.rs, sign_with_mark, as above: without the mark both machines sign the same bytes.

**Fix.** A payment without a mark draws its name, as before F1009. Its rerun is then not found, but pays again only if the account has been refilled.

**Test.** [`api/emptying_twins_both_report_one_payment`](../../tests/regression/cases/api/emptying_twins_both_report_one_payment.py).
