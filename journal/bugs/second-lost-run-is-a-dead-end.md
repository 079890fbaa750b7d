# F1255: a second lost run is a dead end

**Found by** an independent, model-run test of the fixes of imports, lists and bank runs.

**How it showed.** The export asked for the record that it had just said to move away.

**Cause.** Any request below the run's first number was taken for an earlier run's, even if the run had nothing to put back.

**Fix.** Such a run lists its lost requests, and its record is renamed to end in `.lost`. If it has something to put back, the refusal also says what to do with unpaid requests before it.

**Test.** `tests/regression/run F1255`.

**Cost.** None.
