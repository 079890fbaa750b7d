# F1017: stolen key cannot be removed

**Found by** an independent, model-run review of the project's own records.

**How it showed.** Whoever has a member's lost phone keeps the account for good, though the member follows the manual.

The member moves their money and drops the lost key, which waits out the delay. The thief objects with that
very key, which ends the removal, and later spends the next dividend. With --control nobody objects.

**Cause,** from reading the code. Any key's objection ends every waiting change.

**Fix.** None has been tried yet.

**Test.** [`admitted/stolen_key_cannot_be_removed`](../../known-bugs/cases/admitted/stolen_key_cannot_be_removed.py), which is expected to fail.
