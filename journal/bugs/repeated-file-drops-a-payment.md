# F1605: repeated file drops a payment

**Found by** an independent, model-run test of lost bank runs.

**How it showed.** May's file pays Ada and Ben. After a restore Ada cancels, and the treasurer puts the run back. The same
command again writes a file with May's message id, says that it "has the same payments", and lists no lost
request. But Ada's payment is missing from it. With --control she does not cancel.

**Cause,** from reading the code. The export checks only that the record's numbers lie within the run.

**Fix.** A run that was put back has a seal of its own, and no file is ever written for it. See [lost bank runs](../lost-bank-runs.md).

**Test.** [`treasury/repeated_file_drops_a_payment`](../../tests/regression/cases/treasury/repeated_file_drops_a_payment.py).
