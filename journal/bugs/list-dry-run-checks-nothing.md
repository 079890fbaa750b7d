# F1139: a list's dry run passes what must fail

**Found by** an independent, model-run test of the treasury.

**How it showed.** It passed for a stranger, and for a taken id in another case.

**Cause.** It tried no call.

**Fix.** It tries the upload's first call, and checks the sender's coins against the payout's fee.

**Test.** `tests/regression/run F1139`.

**Cost.** None.
