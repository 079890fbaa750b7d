# F1259: a leaver's statement omits a cash-out

**Found by** an independent, model-run test of the fixes of imports, lists and bank runs.

**How it showed.** A request that waited for a payout was in no statement.

**Cause.** Waiting calls are found by address, and a leaver had been given only an id.

**Fix.** The statement looks up the address that they left with.

**Test.** `tests/regression/run F1259`.

**Cost.** A leaver's statement reads the former addresses.
