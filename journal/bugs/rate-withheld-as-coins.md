# F1144: a rate is withheld as coins

**Found by** an independent, model-run test of the treasury.

**How it showed.** 25 coins were withheld for 25%.

**Cause.** A row of units was skipped unread, and no total covered the column.

**Fix.** A percent sign over a column of money is refused, and the column needs a stated sum. See [checks before money moves](../checks-before-money-moves.md).

**Test.** `tests/regression/run F1144`, and `a_deduction_counts_only_if_a_stated_sum_or_the_rows_own_paid_bears_it_out`.

**Cost.** That of F1155.
