# F1250: putting a run back swallows a new request

**Found by** an independent, model-run test of the fixes of imports, lists and bank runs.

**How it showed.** A request for 500, made after a restore, was marked `exported` in place of a paid one for 5.

**Cause.** A record of 0.4.0 has no amounts, so it was matched by number and name.

**Fix.** A record of 0.4.0 no longer closes or cancels anything. The export refuses, and gives a step for each thing that may have happened. See [checks before money moves](../checks-before-money-moves.md).

**Test.** `tests/regression/run F1250`.

**Wrong guess.** The fix of F1095 took such a record for proof of a payment.

**Cost.** After a restore, the treasurer compares a run of 0.4.0 with its file, and closes it by an export that they do not upload.
