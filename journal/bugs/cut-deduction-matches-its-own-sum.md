# F2331: a cut deduction matches its own sum

**Found by** a review of the changes to the tests of lists.

**How it showed.** Under `member,amount,withheld,note`, the row `b,5000,1,200` withheld 1, if `--total-withheld` came from a spreadsheet that had read the file in the same way.

**Cause.** The stated sums had replaced the search for cut deductions, and its test was dropped with it.

**Fix.** In a file of commas, a deduction is refused if it makes one number with the next cells, and that number fits the row's amount. A column `paid` that agrees settles it. The earlier search missed cents, and rows of equal length. A list that really has 1 and 200 there must write `1.00`. A cut amount is still left to `--total`, since `500,125` is an everyday amount and deduction.

**Test.** `a_deduction_that_may_be_cut_is_refused_whatever_sum_is_stated` in [list.rs](../../crates/treasury/tests/list.rs).
