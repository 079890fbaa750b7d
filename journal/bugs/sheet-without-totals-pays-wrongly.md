# F1014: a sheet without totals loads 1,200 shares as 1

**Found by** the project's own records, from which an independent, model-run test made a script.

**How it showed.** The row `ann,1,200,ADDRESS` had left out its empty note.

**Cause.** An address in its place was taken to prove that nothing before it was cut.

**Fix.** It proves that only if no unread column lies between. A sheet of changes has the same doubt, and so have a row above the header and a missing member's id on another worksheet. A cut name with a missing cell, and a CSV file's uncomputed 0, still leave no sign.

**Test.** `tests/regression/run F1014`, and `a_cut_number_is_in_doubt_even_if_its_row_leaves_out_a_later_cell`.

**Cost.** Such sheets need totals.
