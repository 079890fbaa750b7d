# F1136: a sheet of changes doubles a leaver whose id has lost its zeros

**Found by** an independent, model-run test of the treasury.

**How it showed.** 00417 came back as 417, and got a second account.

**Cause.** The other spellings were looked up, and then only present members were kept.

**Fix.** They are part of the excerpt that is planned from, so both kinds of sheet get one answer. See [who a row is](../who-a-row-is.md).

**Test.** `tests/regression/run F1136`.

**Cost.** None.
