# F2380: without control totals, three slips in a sheet load wrong shares

**Found by** a model-run check of [the promises of earlier releases](../earlier-promises.md). Two of the slips were known as what [F1014](sheet-without-totals-pays-wrongly.md) left, but had no test.

**How it showed.** A member has 1,200 shares. `treasury create`, run by a script with no totals, loaded 0 for a formula that was never computed, 7 after a name with an unquoted comma in a row that lacks its last cell, and 2019 from the next column of a row that lacks the cell for shares.

**Cause.** Each row reads as a sound one, and only a terminal is asked for `--members` and `--total-shares`. With those, all three sheets were refused.

**Fix.** [Every sheet needs its totals](../files-come-with-counts.md).

**Test.** [`treasury/sheet_slips_need_totals`](../../tests/regression/cases/treasury/sheet_slips_need_totals.py).
