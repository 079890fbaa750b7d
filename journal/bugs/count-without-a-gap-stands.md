# F2396: count without a gap stands

**Found by** an independent, model-run test of sheets and reruns.

**How it showed.** "Number of candidates,2" just below the names became a candidate, and so did "Seats,1" below a blank row.

**Cause.** The fix of F2335 needed both a blank row and the very count.

**Fix.** A row with a name and one figure is refused on two of three signs: a blank row sets it apart, the figure counts the rows above, and those all have words in that column. A note with fewer signs cannot be told from a candidate.

**Test.** [`treasury/count_without_a_gap_stands`](../../tests/regression/cases/treasury/count_without_a_gap_stands.py).
