# F3320: a board's keys from before the record date count as members' own

**Found by** a model-run test of the fix of F3260 to F3262.

**How it showed.** The board moved two members to its own keys, opened a secret ballot, voted with both, and closed it after one more vote. The totals showed it that vote.

**Cause.** A `rekey` counts as the board's only after the record date. Release 0.6.0 does the same.

**Fix.** None yet. Counting every row that was ever rekeyed would catch this story, but a board can as well admit members of its own. The fix of F3260 had dropped the manual's warning, which is back.

**Test.** [`ballots/board_rekeys_before_opening_and_reads_a_vote`](../../tests/regression/cases/ballots/board_rekeys_before_opening_and_reads_a_vote.py), which is expected to fail.
