# F1863: replaced upgrade lands from the line

**Found by** an independent, model-run test of the fixes of keys and approvals.

**How it showed.** An upgrade that waited for a lock landed, though its sender had since approved another.

**Cause.** That of [F1862](replaced-upgrade-still-lands.md).

**Fix.** An upgrade keeps its own date in line. Comparing with the time of its block had failed on a tie. See [late words](../late-words.md).

**Test.** `tests/regression/cases/ledger/replaced_upgrade_lands_from_the_line.py`.
