# F2761: a leaver's row keeps another's vote

**How it showed.** Ben's key was in Ada's row, and voted. She left, and his row was corrected to that key. He voted again, and the tally counted both.

**Cause.** `correct` denies a key to its last holder only if it was retired as their lost key, and not if they left with it.

**Fix.** It denies the key to a leaver too, for as long as the correction stands.

**Test.** [`treasury/leavers_row_keeps_anothers_vote`](../../tests/regression/cases/treasury/leavers_row_keeps_anothers_vote.py).
