# F1141: old accounts vote beats the new

**Found by** an independent, model-run test of the treasury.

**How it showed.** A stolen key's vote stands, and the member's later one from a new account fails.

A tally locks the ballots, and a thief votes "no" with a member's key. The board moves the member to a new
account, from which they vote "yes". When the lock lifts, their vote is refused, because the ballots tell keys
apart by their first 8 bytes, which all of a treasury's accounts share. With --control the member moves to a
key of their own.

**Cause,** from reading the code. The ballots tell keys apart by their first 8 bytes, which all of a treasury's accounts share.

**Fix.** None has been tried yet.

**Test.** [`treasury/old_accounts_vote_beats_the_new`](../../known-bugs/cases/treasury/old_accounts_vote_beats_the_new.py), which is expected to fail.
