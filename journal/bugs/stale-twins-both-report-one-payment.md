# F2198: stale twins both report one payment

**Found by** an independent, model-run test of the fixes of sheets and payments.

**How it showed.** Two machines that pay through a cut-off node each report a new payment, and only one is made. The follower has missed the deposit that funds a key's account. So neither command draws a mark, both keep the series' name, and they sign the very same transaction. payments.md says that a command without --id never reports another's payment as its own.

**Cause.** The fix of F2022 gave a key's payment neither a mark nor a drawn name if a stale node showed too few coins, so two machines signed the same bytes.

**Fix.** A payment for which the node shows less than the amount itself gets its mark. It can only succeed by a deposit that the node has missed.
If that deposit covers the payment but not the mark's two units, the payment fails, and a rerun through a current node makes it.

**Test.** [`api/stale_twins_both_report_one_payment`](../../tests/regression/cases/api/stale_twins_both_report_one_payment.py).
