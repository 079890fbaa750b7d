# F165: any legacy byte grouped digits

**Found by** an independent, model-run test of the clients and sheets.

**How it showed.** In Windows-1252, `1–100` loaded as 1,100 shares.

**Cause.** An earlier fix, for the no-break space, took any byte that is not UTF-8 as a separator.

**Fix.** Only A0 and 92 between two digits are decoded. Any other such byte makes the cell no number.

**Test.** `a_legacy_encoding_matters_only_in_an_id`, and `tests/regression/run F165`.

**Cost.** None.
