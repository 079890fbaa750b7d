# F1815: a removal by an earlier id did nothing

**Found by** an independent, model-run test of a cooperative's year.

**How it showed.** After 1001 was corrected to 1010, `1001,remove` was called done. The member stayed, and was paid.

**Cause.** A corrected id leaves the same record as a leaver's.

**Fix.** The command asks where the id is paid. If a present member is there, it refuses and names their id, unless that has a row too, as in a rerun
of the correction.

**Test.** `tests/regression/cases/treasury/removal_by_an_earlier_id_does_nothing.py`.

**Cost.** One view for each 900 rows.
