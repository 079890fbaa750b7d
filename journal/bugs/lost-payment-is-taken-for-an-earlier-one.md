# F2203: lost payment is taken for an earlier one

**Found by** an independent, model-run test of the fixes of sheets and payments.

**How it showed.** After a restore, a machine refuses to repeat a lost payment, over one that it has shown itself. The office pays 10 twice without --id, and the chain is restored from a backup that has only the first. The office runs the command again. payments.md says that it makes a new payment once that machine has printed the outcome. But it says that "this machine has not shown" a like payment, which is the first. The advised --id reports success, and the payee stays 10 short.

**Cause.** A machine kept only the last payment of a series that it had shown. Once a restore had lost that, the one before it counted as another machine's.

**Fix.** It keeps the notes of the last 64 places, and knows each payment by its transaction. Trusting every lower place was rejected, since a restore can give those to another machine too.

**Test.** [`api/lost_payment_is_taken_for_an_earlier_one`](../../tests/regression/cases/api/lost_payment_is_taken_for_an_earlier_one.py).
