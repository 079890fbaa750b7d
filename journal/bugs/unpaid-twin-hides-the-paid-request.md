# F1901: unpaid twin hides the paid request

**Found by** an independent, model-run test of the fixes of bank runs and record dates.

**How it showed.** Under rules 4, a request that the bank has paid goes into a second file if a like one comes before it.
During a payout Ada asks for 300 twice, and both requests wait in line when the backup is made. She cancels
the first, and May's run pays the second. After a restore both wait again. The export asks only about the
first, which the bank's statement lacks, so the treasurer says `--unpaid`. It never asks about the second,
which has the very number of May's payment, and June's file pays both. With --control the first is for 200.

**Cause.** bank_past.rs, `compare`: a payment is matched to the first Unsure candidate alone, even if a later one has its very number. If that first one is `--unpaid` (or cancelled), the payment becomes Lost, and no other candidate is tried.

**Fix.** A request that is ruled out no longer ends the search. The export asks about the next one that the payment may be.

**Test.** [`treasury/unpaid_twin_hides_the_paid_request`](../../tests/regression/cases/treasury/unpaid_twin_hides_the_paid_request.py).
