# F1141: old accounts vote beats the new

**Found by** an independent, model-run test of the treasury.

**How it showed.** A stolen key's vote stands, and the member's later one from a new account fails.

A tally locks the ballots, and a thief votes "no" with a member's key. The board moves the member to a new
account, from which they vote "yes". When the lock lifts, their vote is refused, because the ballots tell keys
apart by their first 8 bytes, which all of a treasury's accounts share. With --control the member moves to a
key of their own.

**Cause,** from reading the code. The ballots tell keys apart by their first 8 bytes, which all of a treasury's accounts share.

**Fix.** A vote also stores the last 8 bytes of its key, which hold an account's number. It is an added field, so stored votes keep their meaning.

**Cost.** 9 bytes for each vote. One that 0.4.0 stored must still be named by the vote that replaces it, as the commands and the console do if it stands by then.

**Test.** [`treasury/old_accounts_vote_beats_the_new`](../../tests/regression/cases/treasury/old_accounts_vote_beats_the_new.py).
