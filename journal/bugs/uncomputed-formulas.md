# F91: formulas with no result drop members or zero their shares

**Found by** an independent, model-run test of the treasury, sheets and ballots.

**How it showed.** A row of formulas saved by openpyxl counted as blank. XlsxWriter's placeholder was read as
0 shares.

**Cause.** The reader saw only a cell's saved value, and not that it was a formula.

**Fix.** A first pass lists the formulas that have no value, or that have 0 or nothing in a workbook marked
`fullCalcOnLoad`. Such a cell is refused in any of the three columns, except in a row of totals.

**Test.** `a_formula_counts_only_if_it_was_computed` in `crates/treasury/tests/sheet.rs` failed without the
fix.

**Cost, and what is left.** The worksheet is parsed twice. A program that copies the placeholder and drops the
mark leaves no sign.

**Ended by** [control totals](../sheet-control-totals.md): a sheet with two readings loads only as its stated totals say. The tests of the rules above were rewritten for that.
