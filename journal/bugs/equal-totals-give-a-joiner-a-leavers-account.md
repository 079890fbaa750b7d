# F2195: equal totals give a joiner a leavers account

**Found by** an independent, model-run test of the fixes of sheets and payments.

**How it showed.** `--restore` gives a joiner a true leaver's account unasked, if he takes over her id and her shares. A mistaken import swaps the shares of 1002 and 1003. Then Ada, member 1001, leaves, and her id and her ten shares go to Zed. The treasurer undoes the mistake by the right sheet and `--restore`, without --same-people. Its totals are those from before Ada left, so her leaving is taken for the mistake. Zed's shares land on her account, and she spends his dividend.

**Cause.** crates/treasury/src/import/leavers.rs Leavers::check: is_taken_back compares only the totals, which a joiner who takes over a leaver's id and shares also restores, though the sheet changes other rows that the latest change never touched.

**Fix.** The sheet counts as taking the latest change back only if that change also wrote or removed every row that the sheet touches. Otherwise the importer is asked.
The cost is one more reading of the members, for such an undoing only.

**Test.** [`treasury/equal_totals_give_a_joiner_a_leavers_account`](../../tests/regression/cases/treasury/equal_totals_give_a_joiner_a_leavers_account.py).
