# F2200: worded total is not checked

**Found by** an independent, model-run test of the fixes of sheets and payments.

**How it showed.** A whole sheet that has lost a row is loaded, although its own total says so. Its last line reads "Total shares issued: 40". A member's row was deleted, and the stated totals were counted from the rows. sheets.md says that a skipped total must be right, whatever totals are stated. But one with any further word now states nothing, so the member is removed.

**Cause.** The fix of F1917 had two parts. One made a cell with any further word state no figure, even with no right total beside it.

**Fix.** That part is undone. The other is enough for F1917: a row with other words goes unchecked only beside a right total of all shares. Without one, a footer such as `Total pages: 1` is refused by its line.

**Test.** [`treasury/worded_total_is_not_checked`](../../tests/regression/cases/treasury/worded_total_is_not_checked.py).
