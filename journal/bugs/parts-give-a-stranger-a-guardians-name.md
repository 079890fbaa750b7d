# F3080: a block in parts had another root than the whole

**Found by** reading the [streaming](../streaming.md) code, before any release had it.

**How it showed.** One part paid an address whose first six bytes are those of a guardian's accounts. A later part paid that guardian's first account. Anyone can send both.
Nodes that ran the parts and nodes that ran the whole block then had different roots.

**Cause.** Parts were given up only if they wrote a namesake. Written together, the stranger is the namesake. Written first, it keeps the name, and the member's account is never a namesake, so the parts wrote none.
The property test had no members' accounts.

**Fix.** Parts are also given up if they write a new member's account whose name a stranger has. No rule changes.

**Test.** `a_guardians_first_account_spoils_parts_that_gave_its_name_to_a_stranger`, and `crates/ledger/tests/ledger/parts/kinds.rs`, which splits blocks with every kind of transaction.
