# F1155: uncomputed formulas withhold no tax

**Found by** an independent, model-run test of the treasury.

**How it showed.** A member got 400 in place of 300.

**Cause.** The stated total covered only the amounts.

**Fix.** Each column of deductions needs a stated sum. See [checks before money moves](../checks-before-money-moves.md).

**Test.** `tests/regression/run F1155`, and `a_deduction_counts_only_if_a_stated_sum_or_the_rows_own_paid_bears_it_out`.

**Cost.** One or two more options for such a list.
