# F1002: the bank pays the next holder of an id

**Found by** the project's own records, from which an independent, model-run test made a script.

**How it showed.** Ann's cash-out went to Dan, who had her id in the bank details but not yet in the register.

**Cause.** Nothing ties a member's first row to them.

**Fix.** A member's first payment needs a code from the dry run. See [checks before money moves](../checks-before-money-moves.md).

**Test.** `tests/regression/run F1002`, and `a_code_confirms_only_the_payees_that_were_seen_and_each_only_once`.

**Cost.** A run with a new payee takes two commands. A treasurer who confirms unread is no safer than before.
