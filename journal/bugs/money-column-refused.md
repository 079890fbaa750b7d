# F158: a column of money was refused

**Found by** an independent, model-run test of the clients and sheets.

**How it showed.** A sheet with money after the shares was refused for `5,125.00`, and so was the treasury's own export.

**Cause.** Only bare digits counted as proof of a column.

**Fix.** Numbers with decimals count, for cells with as many. One with a fraction is never the end of the shares, which are whole. The message no longer begins by advising to drop the comma.

**Test.** `a_number_that_its_comma_cut_in_two_is_named_and_two_true_columns_are_read`, and `tests/regression/run F158`.

**Cost.** None.

**Ended by** [control totals](../sheet-control-totals.md): a sheet with two readings loads only as its stated totals say. The tests of the rules above were rewritten for that.
