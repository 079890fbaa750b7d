# F13: an unquoted 1,200 loads as 1 share

**Found by** the project's own records.

**How it showed.** With `shares,notes` and every member at 1,000 or more, each got the digits before the
comma.

**Cause.** A next column that could be the end of a number in every row was taken for a column of its own.

**Fix.** That guess is gone. The pair is two cells only if either is in quotes, or if all rows are as wide and
the next column somewhere holds a number that could not be such an end.

**Test.** `a_number_that_its_comma_cut_in_two_is_named_and_two_true_columns_are_read` in
`crates/treasury/tests/sheet.rs` failed without the fix. One of its rows demanded the guess, and demands the
refusal.

**Cost, and what is left.** A file whose shares are all under 1,000 and are followed by a code of three digits
must be saved with semicolons, with quotes or as a workbook.

**Since then.** A row that also leaves out its last cell is still misread: see F166, and `tests/regression/run F13`.

**Ended by** [control totals](../sheet-control-totals.md): a sheet with two readings loads only as its stated totals say. The tests of the rules above were rewritten for that.
