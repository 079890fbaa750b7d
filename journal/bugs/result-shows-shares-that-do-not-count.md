# F3160: an open ballot's result shows a member what another holds

**How it showed.** A tally adds up the voters' shares even if each had one vote, and the gateway passed those sums on. Two results whose voters differ by one member showed that member's shares.

**Fix.** The gateway gives 0 for them in all four views of a result. Leaving them out of the tally would have changed a field that scripts read at a node, and would have left earlier results as they were.

**Test.** `a_result_shows_a_member_only_the_shares_that_count`.
