# F1841: a whole sheet took `NaN` for an id

**Found by** an independent, model-run test of a cooperative's year.

**How it showed.** `NaN` and `n/a` loaded as members.

**Cause.** Only a sheet of changes looked for such words.

**Fix.** A whole sheet refuses them, unless the register has that id. Those that are also names, such as `Nan`, load with an address or `new`.

**Test.** `what_stands_for_a_missing_value_is_no_id`.

**Cost.** None.
