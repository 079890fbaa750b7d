# F2024: an emptying payment forgets the shown ones

**Found by** an independent, model-run test of the commands and the console.

**How it showed.** After a payment that emptied its account, the next like one without `--id` was refused, as if another machine had sent an earlier one.

**Cause.** The note of the drawn name replaced that of the series' last shown payment.

**Fix.** Only the notes of payments in the series are kept.

**Test.** [`api/emptying_payment_forgets_the_shown_ones`](../../tests/regression/cases/api/emptying_payment_forgets_the_shown_ones.py).
