# F2021: an unclaimed link of 0.4.0 reaches a joiner's account

**Found by** a reading of the code, while the same was being fixed for claimed accounts.

**How it showed.** Release 0.4.0 could invite an account that was nobody's. If that link had not been used yet, a whole sheet gave the account to the next joiner, and the link's holder could claim it.

**Cause.** `check_unclaimed` looked for keys, and not for links.

**Fix.** It also looks at the invitations, by the function that sheets of changes use.

**Test.** [`treasury/old_link_reaches_a_joiner`](../../tests/regression/cases/treasury/old_link_reaches_a_joiner.py).
