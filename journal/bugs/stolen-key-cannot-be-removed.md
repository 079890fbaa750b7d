# F1017: stolen key cannot be removed

**Found by** an independent, model-run review of the project's own records.

**How it showed.** Whoever has a member's lost phone keeps the account for good, though the member follows the manual.

The member moves their money and drops the lost key, which waits out the delay. The thief objects with that
very key, which ends the removal, and later spends the next dividend. With --control nobody objects.

**Cause.** Any key's objection ends every waiting change.

**Fix.** Under rules 5 an objection to another key's request freezes the account, until the board replaces the keys or the keys agree. A key whose removal waits can add no successor. It costs a member the use of their account for one delay. [Disputed accounts](../disputed-accounts.md) has the design, and what it cannot do.

**Test.** [`treasury/stolen_key_cannot_be_removed`](../../tests/regression/cases/treasury/stolen_key_cannot_be_removed.py), and the search in `crates/ledger/tests/ledger/members/thieves.rs`.
