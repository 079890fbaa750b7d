# F3262: a board votes for members who never claimed their accounts

**Found by** a model-run test of 0.6.0.

**How it showed.** The board gave unclaimed accounts keys of its own before it proposed the ballot, and won with their votes. Nothing showed that.

**Cause.** The trustees' stop counted only the register's changes after the record date.

**Fix.** [A vote counts as one by the board's key](../least-turnout.md) under rules 7 if the board has ever approved a replacement for its account. Trustees count only the other votes towards the least turnout, and the result says whether such votes may have decided it. Under rules 6 the contract cannot tell. A board that claims with the links which it printed is still not seen.

**Test.** [`ballots/board_votes_for_unclaimed_members`](../../tests/regression/cases/ballots/board_votes_for_unclaimed_members.py).
