# F2199: count and sum join the register

**Found by** an independent, model-run test of the fixes of sheets and payments.

**How it showed.** `import --changes` admits a last row that has the count and the exact sum of the others. The members' numbers begin with 1, and have gaps. The day's sheet has four rows, and below them a spreadsheet's COUNT and SUM: `4,100`. No member has the number 4, so one is admitted with all those shares.

**Cause.** The rule that a joiner must continue the members' ids replaced the check for a count and a sum. Where ids begin at 1, every count looks like an id.

**Fix.** That check is back beside the rule: a joiner whose id is the count of the other rows, and whose shares are their sum, must be declared.

**Test.** [`treasury/count_and_sum_join_the_register`](../../tests/regression/cases/treasury/count_and_sum_join_the_register.py).
