# F2204: looking up a payment forgets later ones

**Found by** an independent, model-run test of the fixes of sheets and payments.

**How it showed.** A machine that reports an earlier payment by its made-up name forgets that it has shown the later ones. The office pays 10 twice without --id, and then runs the first again with the name that was printed for it, which pays nothing. payments.md says that the plain command makes a new payment. But it is refused, because "this machine has not shown" the second.

**Cause.** Reporting an earlier payment by its name replaced the only note of what the machine had shown.

**Fix.** It keeps the notes of the last 64 places, so showing one forgets no other.

**Test.** [`api/looking_up_a_payment_forgets_later_ones`](../../tests/regression/cases/api/looking_up_a_payment_forgets_later_ones.py).
