# F1252: another treasury's record closes a run

**Found by** an independent, model-run test of the fixes of imports, lists and bank runs.

**How it showed.** With no fault, requests were closed or cancelled, and no file was written.

**Cause.** A record of 0.4.0 names no treasury, and was taken for this one's.

**Fix.** A record of 0.4.0 no longer closes or cancels anything. The export refuses, and gives a step for each thing that may have happened. See [checks before money moves](../checks-before-money-moves.md).

**Test.** `tests/regression/run F1252`.

**Wrong guess.** The fix of F1095 took such a record for proof of a payment.

**Cost.** Two treasuries with records of 0.4.0 may need a folder each.
