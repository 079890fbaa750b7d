# F2663: two payments of a whole balance both report one

**Found by** a model-run review of 0.5.0.

**How it showed.** Two machines paid all that a key held through a cut-off node. Each reported a new payment, and one was made.

**Cause.** Neither could afford a mark, and both kept the series' name, so they signed one transaction.

**Fix.** Such a payment [needs a name](../emptying-payments.md).

**Test.** [`api/whole_balances_both_report_one_payment`](../../tests/regression/cases/api/whole_balances_both_report_one_payment.py).
