# F3276: a neighbour's old pass locks members out

**Found by** a model-run test of 0.6.0.

**How it showed.** A till with an expired pass kept everyone at its address from signing in.

**Cause.** Its failures used up the address's limit, which was checked before any new pass.

**Fix.** Failures count first against the pair of address and key, which stops one program at a quarter of the address's limit. Requests without a pass count apart.

**Test.** `tests/regression/run F3276`.

**Cost.** Many made-up keys from one address still use up that address's sign-ins.
