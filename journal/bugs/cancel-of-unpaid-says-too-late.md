# F1105: `cancel` calls an unpaid nonce too late

**Found by** an independent, model-run test of clients' requests against the promises.

**How it showed.** `cancel --nonce` failed with "too late" for a payment that had failed, and for a nonce whose cancel had named itself.

**Cause.** It took every end but its own kind of cancel for a payment.

**Fix.** Any failure settles a nonce, and so does a cancel that names it, which the signed transaction shows. A payment with a name goes on to its next nonce after such a cancel too.

**Test.** `tests/regression/run F1105`.
