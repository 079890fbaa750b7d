# F1253: a failed export of 0.4.0 is put back

**Found by** an independent, model-run test of the fixes of imports, lists and bank runs.

**How it showed.** A rerun closed the run and wrote no file, since the bank was said to have had it.

**Cause.** Release 0.4.0 gave a record its lasting name before its run was closed.

**Fix.** A record of 0.4.0 no longer closes or cancels anything. The export refuses, and gives a step for each thing that may have happened. See [checks before money moves](../checks-before-money-moves.md).

**Test.** `tests/regression/run F1253`. The script now follows the refusal, since a restore leaves the very same record and chain.

**Wrong guess.** The fix of F1095 took such a record for proof of a payment.

**Cost.** The treasurer has to move such a record away.
