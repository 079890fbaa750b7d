# F1865: disputes are free for ever

**Found by** an independent, model-run test of the fixes of keys and approvals.

**How it showed.** Two keys of an account with no coins froze and thawed it without end.

**Cause.** All four steps were free, and led back to the first state.

**Fix.** After an account's third thaw, leaving a dispute costs a fee. Drops and objections stay free, so a thief cannot use up a member's defence. The count never starts again, since a guardian can choose a very short delay.

**Cost.** From the fourth dispute on, a member with no coins and no sponsor needs someone to send the fee.

**Test.** `tests/regression/cases/ledger/disputes_are_free_for_ever.py`.
