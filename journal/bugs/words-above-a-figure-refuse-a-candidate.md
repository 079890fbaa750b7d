# F2472: words above a figure refuse a candidate

**Found by** an independent, model-run test of sheets and reruns.

**How it showed.** Sound lists of candidates are refused for what a second column says, which is not to be read.

In one, the seats at large come first, and after a blank row those of ward 1. In another, the first candidate
is new and the second has served 1 year. In a third, one person below a blank row has the status "Candidate".
With --control each list has a third column or another word.

**Cause.** crates/treasury/src/sheet/candidates.rs: may_be_count takes the first figure below words for a count although more names with figures follow (the `true` arm ignores `next`), and SecondHeader fires on a single status "Candidate" below a blank row. The fix of F2396 caused it.

**Fix.** None has been tried yet. The fix that caused it stays, since the bug that it ended was worse.

**Test.** [`treasury/words_above_a_figure_refuse_a_candidate`](../../tests/regression/cases/treasury/words_above_a_figure_refuse_a_candidate.py).
