# F201: LibreOffice keeps a writer's zeros

**Found by** a lead from an independent, model-run test of sheets.

**How it showed.** A library saves 0 for each formula and asks for a calculation. LibreOffice does not make it, and saves the zeros
without the request. Members then loaded with no shares.

**Cause.** [F91](uncomputed-formulas.md) took a 0 for a placeholder only while the request stood.

**Fix.** In a workbook that LibreOffice saved, zeros are placeholders too if no formula of the worksheet has another result.

**Test.** `the_zeros_that_libreoffice_kept_are_refused_and_those_that_were_computed_are_read` in `crates/treasury/tests/sheet.rs`. Its
workbook is made to look like LibreOffice's, which the test does not run.

**Cost.** A worksheet whose only formulas truly give 0 shares is refused, and they must be typed. Stale zeros beside a computed
formula, or in a CSV, cannot be told from true ones.

**Ended by** [control totals](../sheet-control-totals.md): a sheet with two readings loads only as its stated totals say. The tests of the rules above were rewritten for that, and this bug's is now
`a_formula_whose_saved_result_is_zero_needs_the_totals_whichever_program_saved_it`.
