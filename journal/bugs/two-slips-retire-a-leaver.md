# F2326: two slips retire a leaver's address

**Found by** an independent, model-run test of refunds in doubt.

**How it showed.** Mistaken imports passed a leaver's address from one member straight to another. It stayed retired after both had gone back, so she could not cash out.

**Cause.** `give_back` looks only at the last other holder.

**Fix.** The mechanism is gone: [changes of identity are stated](../stated-identity.md).

**Test.** [`treasury/two_slips_retire_a_leaver`](../../tests/regression/cases/treasury/two_slips_retire_a_leaver.py).
