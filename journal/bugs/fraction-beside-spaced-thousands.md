# F422: a fraction loads as thousands in a column that groups by spaces

**Found by** an independent, model-run test of the treasury.

**How it showed.** Beside `1 200` and `35`, the cell `12,500` loaded as 12,500 shares.

**Cause.** Only a cell with no separator at all showed that a column's comma does not group.

**Fix.** So does a cell that is grouped by a space or an apostrophe. The sheet is refused as ambiguous.

**Test.** `a_comma_does_not_group_in_a_column_that_groups_by_spaces_or_apostrophes` in `crates/treasury/tests/sheet.rs`, and `tests/regression/run F422`.

**Ended by** [control totals](../sheet-control-totals.md): a sheet with two readings loads only as its stated totals say. The tests of the rules above were rewritten for that.
