# F1300: the audit skips the dividends of other releases' modules

**Found by** reading the code.

**How it showed.** No release had it. With new modules, the audit would have skipped every dividend of a treasury of 0.4.0 without a word.

**Cause.** The audit knew only the hashes of the modules that it was built with.

**Fix.** It knows those of 0.4.0 as well. A fund that it cannot check is named, as in [F1081](upgrade-to-a-fund-kills-the-audit.md).

**Test.** `treasuries::the_dividends_of_every_release_are_checked_under_its_own_rules_and_all_later_ones` in the testkit.

**Wrong guesses.** Dividends that were paid under rules 1 to 3 seemed to be skipped too. They were not, because a query sees an old state as the move to rules 4 would leave it. Nor can an older module be deployed under rules 4, since the ledger replaces it, so code that read its shorter rows was written and then deleted.
