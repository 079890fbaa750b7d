# F2208: sweep in a halt reports an earlier one

**Found by** an independent, model-run test of the fixes of sheets and payments.

**How it showed.** A payment of a key's whole balance, sent while the chain stands still, reports an earlier one as its own. A job, in a new container each time, passes on all that an account holds. Both times a producer is paused. As the node is not current, the payment keeps the series' first name and has no mark. So the second is the first's very transaction, and is printed as a new payment.

**Cause.** Since the fix of F2022, a key's emptying payment through a node that is not current has neither a mark nor a drawn name. It could be an earlier payment's very transaction.

**Fix.** Such a payment is refused if the node shows that its nonce is used, as any rerun from another machine is. That leaves a node which has missed the earlier payment, and still shows the amount.

**Test.** [`api/sweep_in_a_halt_reports_an_earlier_one`](../../tests/regression/cases/api/sweep_in_a_halt_reports_an_earlier_one.py).
