# F1137: the rerun of an export blames another run for its own

**Found by** an independent, model-run test of the treasury.

**How it showed.** The first command's close landed while the rerun waited, and no file was written.

**Cause.** A failed close was never followed by a look at the runs.

**Fix.** If a run of that id is then closed, and its record is at hand, its file is written with the usual warning.

**Test.** `tests/regression/run F1137`.

**Cost.** None.
