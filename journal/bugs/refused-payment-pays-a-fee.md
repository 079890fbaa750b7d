# F1059: refused payment pays a fee

**Found by** an independent, model-run test of clients under faults.

**How it showed.** A payment that the client has refused as `expired` later gets into a block, pays a fee and takes its nonce.

A follower accepts it just as its link is cut. The client moves to the producer, which by then calls it
expired, and the client gives that as a refusal although it knows that the follower has a copy. When the link
is back, the copy is charged for. With --control the follower never gets it, and it is as late at the
producer.

**Cause.** The clients call that refusal final, but a block charges an expired copy.

**Fix.** In both clients, `expired` is a refusal only if no earlier try may have been taken, and the time was up by the client's clock before the transaction left. Otherwise the outcome is unknown. The second condition covers a proxy that repeats a request unseen.

**Test.** [`api/refused_payment_pays_a_fee`](../../tests/regression/cases/api/refused_payment_pays_a_fee.py). One row of `refusals.json` had required the wrong answer.
