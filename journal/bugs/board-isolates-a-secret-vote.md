# F2764: the board isolates a secret vote

**How it showed.** Three members voted in secret. The board corrected the rows of two, closed the ballot, and corrected them back. Honest trustees then decrypted the third member's vote.

**Cause.** The tally [drops the votes of denied keys](../stated-identity.md#votes-of-a-denied-key), and neither the record nor `trustee decrypt` says that any were dropped.

**Test.** [`treasury/board_isolates_a_secret_vote`](../../tests/regression/cases/treasury/board_isolates_a_secret_vote.py).
