# F1814: `void` misses an earlier account

**Found by** an independent, model-run test of a cooperative's year.

**How it showed.** A member was moved from an unclaimed account, whose link had gone astray. `void` with their id missed that link, and a stranger claimed the money.

**Cause.** The command looks only at the member's present address.

**Fix.** None yet. It should also name each account in the register's `former` list whose `identity` is that member. Naming the old account itself works today.

**Test.** [`year/void_misses_an_earlier_account`](../../known-bugs/cases/year/void_misses_an_earlier_account.py), which is expected to fail.
