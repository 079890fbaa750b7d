# F1814: `void` misses an earlier account

**Found by** an independent, model-run test of a cooperative's year.

**How it showed.** A member was moved from an unclaimed account, whose link had gone astray. `void` with their id missed that link, and a stranger claimed the money.

**Cause.** The command looks only at the member's present address.

**Fix.** A member's id now names their present account and each one that they were moved from. Those are matched by the register's `identity`, since an id may have been corrected or given out again. A member with an address of their own is no longer refused if they had an account before.

**Cost.** `void` reads the list of former addresses, and makes one view for each account that anyone was moved from.

**Test.** [`treasury/void_misses_an_earlier_account`](../../tests/regression/cases/treasury/void_misses_an_earlier_account.py).
