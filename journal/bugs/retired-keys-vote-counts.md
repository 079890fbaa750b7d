# F1011: retired keys vote counts

**Found by** an independent, model-run review of the project's own records.

**How it showed.** A vote by a stolen key counts although it was sent after the board's move of its member.

A tally locks the ballots. The move and then the thief's vote reach one block, the vote waits in line, and it
is counted later. With --control the vote comes a block after the move.

**Cause,** from reading the code. A contract sees only the block's time, and not the register's revision when the call was parked.

**Fix.** A waiting vote counts for a retired key only if an earlier block than the move's held it.

**Cost.** A vote that came just before the move, in the same block, now fails too, and says to vote with the new key. Telling the two apart would take a new host function, which the modules cannot import while they must deploy under rules 4.

**Test.** [`treasury/retired_keys_vote_counts`](../../tests/regression/cases/treasury/retired_keys_vote_counts.py).
