# F3261: a board takes over accounts and reads the vote that is left

**Found by** a model-run test of 0.6.0.

**How it showed.** The board ran `replace-key` for two of three members and voted for them. The trustees decrypted with no stop.

**Cause.** A contract was told nothing of an account's keys, and an account keeps its address.

**Fix.** [A vote counts as one by the board's key](../least-turnout.md) under rules 7 if the board has ever approved a replacement for its account. Trustees count only the other votes towards the least turnout, and the result says whether such votes may have decided it. Under rules 6 the contract cannot tell.

**Test.** [`ballots/board_replaces_keys_and_reads_a_vote`](../../tests/regression/cases/ballots/board_replaces_keys_and_reads_a_vote.py).
