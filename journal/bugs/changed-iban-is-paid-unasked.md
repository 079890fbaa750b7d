# F2664: a changed IBAN is paid unasked

**Found by** a model-run review of 0.5.0.

**How it showed.** A clerk changed a member's IBAN and left the name. The next export paid it with no question.

**Cause.** Only a member's first payment needed confirming, and no row with a reference did.

**Fix.** [Any other account than the last](../checking-the-banks-file.md) needs the code.

**Test.** [`treasury/changed_iban_is_paid_unasked`](../../tests/regression/cases/treasury/changed_iban_is_paid_unasked.py).
