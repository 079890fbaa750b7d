# F2320: an assigned key follows a passing holder

**Found by** an independent, model-run test of refunds in doubt.

**How it showed.** A request was assigned to the key that asked while a slip had that in Ben's row. After the correction its coins went to Ben.

**Cause.** The assignment was stored as the number of whoever had the address, and followed that member.

**Fix.** An assignment is a plain address, and lapses if anyone gives that up. See [refunds in doubt](../refunds-in-doubt.md).

**Test.** [`treasury/assigned_key_follows_a_passing_holder`](../../tests/regression/cases/treasury/assigned_key_follows_a_passing_holder.py).
