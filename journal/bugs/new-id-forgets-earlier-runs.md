# F1140: a new id switches off the check against earlier runs

**Found by** an independent, model-run test of the treasury.

**How it showed.** After 1001 became 5001, a stranger's name and IBAN were paid.

**Cause.** Runs were joined by the id of each request.

**Fix.** They are joined by the member's number, which is read from the fund's storage.

**Test.** `tests/regression/run F1140`.

**Cost.** An export reads every stored cash-out once more.
