# F2764: the board isolates a secret vote

**How it showed.** Three members voted in secret. The board corrected the rows of two, closed the ballot, and corrected them back. Honest trustees then decrypted the third member's vote.

**Cause.** The tally [drops the votes of denied keys](../stated-identity.md#votes-of-a-denied-key), and neither the record nor `trustee decrypt` says that any were dropped.

**Fix.** A tally records how many votes it struck out, and every result shows that. `trustee decrypt` refuses until the trustee states the number. The same holds once half of the votes were cast anew by other keys, which `rekey` would let a board do to the same end.

**Test.** [`treasury/board_isolates_a_secret_vote`](../../tests/regression/cases/treasury/board_isolates_a_secret_vote.py).
