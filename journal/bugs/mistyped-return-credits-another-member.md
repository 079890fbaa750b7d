# F3040: a mistyped return credited a member whom the bank had paid

**How it showed.** A payout's references were consecutive, so one wrong digit named another row. That member got coins as well as the bank's money, and the right one got nothing. A list that also had paid rows was credited whole.

**Where it was found.** By following the manual of [payouts by bank](../bank-payouts.md), with the slips that a treasurer makes. No release had it.

**The fix.** A reference ends in a check letter, the row's remainder by 19, which changes with any one digit and any swap of two. References also need `--rows` and `--total` from the bank's statement. Totals alone would not do, since many members get equal amounts.

**Tests.** `no_wrong_digit_and_no_swap_makes_another_reference`, and `a_slip_in_a_list_of_returns_…` in `crates/cli/tests/nodes/treasury/bank_payouts.rs`.
