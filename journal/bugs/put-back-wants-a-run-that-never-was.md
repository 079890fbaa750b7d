# F1256: putting a run back wants a run that never was

**Found by** an independent, model-run test of the fixes of imports, lists and bank runs.

**How it showed.** Every export was refused, for lack of the record of an earlier run.

**Cause.** A record of 0.4.0 does not say where its run began, so a request that it had cancelled looked like an earlier run's.

**Fix.** A record of 0.4.0 no longer closes or cancels anything. The export refuses, and gives a step for each thing that may have happened. See [checks before money moves](../checks-before-money-moves.md).

**Test.** `tests/regression/run F1256`. The script now follows the refusal, and still demands that the paid request ends as `exported`.

**Wrong guess.** The fix of F1095 took such a record for proof of a payment.

**Cost.** After a restore, the treasurer compares a run of 0.4.0 with its file, and closes it by an export that they do not upload.
