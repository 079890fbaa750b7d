# F1152: empty rows are refused

**Found by** an independent, model-run test of the treasury.

**How it showed.** Rows with only a formula's 0 gave the sheet two readings.

**Cause.** Any number without an id was taken for a possible total.

**Fix.** A row of nothing but zeros, with no id, is blank.

**Test.** `tests/regression/run F1152`, and `a_keyless_row_above_the_header_is_in_doubt_and_a_spare_zero_is_not`.

**Cost.** None.
