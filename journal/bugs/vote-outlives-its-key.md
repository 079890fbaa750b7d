# F2731: a vote outlives its key

**How it showed.** A stranger whose key was in a member's row voted with her shares. The row was corrected, and the vote was still counted.

**Cause.** A vote is stored under the member's row, and nothing recorded which keys the board had denied.

**Fix.** The register records that, and the tally [drops such votes](../stated-identity.md#votes-of-a-denied-key).

**Test.** [`treasury/vote_outlives_its_key`](../../tests/regression/cases/treasury/vote_outlives_its_key.py).
