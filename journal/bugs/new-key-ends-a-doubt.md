# F2321: a new key ends a doubt

**Found by** an independent, model-run test of refunds in doubt.

**How it showed.** Ada's request was in doubt after Ben had been moved back from her key. He then got a new key, and the cancel paid him unasked.

**Cause.** The fund looked for an undoing only at the member's latest address.

**Fix.** A refund follows one move by itself, and never a second. So a member who has rightly moved twice since their request needs an officer's word too.

**Test.** [`treasury/new_key_ends_a_doubt`](../../tests/regression/cases/treasury/new_key_ends_a_doubt.py).
