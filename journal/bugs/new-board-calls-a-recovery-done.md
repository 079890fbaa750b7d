# F427: after a change of officers, an unfinished recovery is called done

**Found by** an independent, model-run test of the treasury.

**How it showed.** The last `approve` of a recovery was killed halfway, and the board changed. Run again, it said "done before", and 40 coins stayed in the ballots.

**Cause.** A proposal's id covers the officers' term, and the command matched the latest recovery in the present term alone.

**Fix.** It tries every term so far.

**Test.** `tests/regression/run F427`.
