# F2834: the board votes for members who have not voted

**How it showed.** Three members voted no in a secret ballot, and two did not vote. The board moved four of the five to keys of its own with `rekey`, and voted yes with those. The trustees decrypted without a stop. "Yes" won, and the one vote against was the fifth member's.

**Cause.** [A tally counts the votes that were cast anew](board-isolates-a-secret-vote.md), and trustees stop once those are half. A first vote by a new key is not counted, so members who stay silent give the board votes that nothing shows.

**Open.** The tally could count every vote whose key is not its row's in the roll.

**Fix.** The tally counts every vote that was cast with another key than the roll has, whether or not one stood. Trustees are stopped once those are half of all votes. Fewer are only shown, since members do lose keys.

**Test.** [`treasury/board_votes_for_silent_members`](../../tests/regression/cases/treasury/board_votes_for_silent_members.py).
