# F1134: `--cancel-missing` cancels a member who has a row

**Found by** an independent, model-run test of the treasury.

**How it showed.** A member whose id had been corrected got her coins back, and no payment.

**Cause.** Requests with a doubtful id were counted among the missing.

**Fix.** They refuse the run first.

**Test.** `tests/regression/run F1134`.

**Cost.** Such a request of someone without an account must be cancelled by its reference.
