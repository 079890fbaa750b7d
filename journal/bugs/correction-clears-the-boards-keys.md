# F3322: a correction makes the board's votes count as members' own

**Found by** a model-run test of the fix of F3260 to F3262.

**How it showed.** The board voted from accounts that it had taken, moved those rows away and corrected them back. Its first votes came back, and were no longer counted as its own.

**Cause.** A vote that came back by the roll's address cleared its row's mark, whatever had set that.

**Fix.** A row keeps the mark once a rekeyed account has voted for it.

**Test.** [`ballots/correction_clears_the_boards_keys`](../../tests/regression/cases/ballots/correction_clears_the_boards_keys.py).
