# F3321: two lost phones end a small cooperative's secret ballots

**Found by** a model-run test of the fix of F3260 to F3262.

**How it showed.** Two of four members had once had a `replace-key`. No secret ballot got a result, although all voted.

**Cause.** The fix caused it. Those accounts count as the board's for good, and the least turnout wanted three others.

**Fix.** [A ballot in which all have voted is not withheld](../least-turnout.md). The trustees still stop and ask if half of the votes are by such keys.

**Test.** [`ballots/lost_phones_end_all_secret_ballots`](../../tests/regression/cases/ballots/lost_phones_end_all_secret_ballots.py).
