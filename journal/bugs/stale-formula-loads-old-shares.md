# F2660: a formula's outdated result loads as the shares

**Found by** a model-run review of 0.5.0.

**How it showed.** A script changed a workbook's inputs and left the old results. The treasurer saw 50 shares, and `import` loaded 5.

**Cause.** Only a result of 0 raised a doubt, and only a doubt needed the totals.

**Fix.** [Every sheet needs its totals](../files-come-with-counts.md). The refusal names such formulas.

**Test.** [`treasury/stale_formula_loads_old_shares`](../../tests/regression/cases/treasury/stale_formula_loads_old_shares.py).
