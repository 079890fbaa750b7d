# F1816: a row's address was ignored

**Found by** an independent, model-run test of a cooperative's year.

**How it showed.** A list's row with Ada's address and a mistyped id paid the member with that id. Her row of removal, entered again, removed the
joiner who had got her id.

**Cause.** Both readers dropped the address.

**Fix.** A removal is refused unless the address is its member's present one. A list's row is refused unless the address has its member's number, so
an export still pays a member who has moved since.

**Test.** `tests/regression/cases/treasury/row_ignores_its_address.py`.

**Cost.** A list with addresses looks up its ids twice, and takes 12 more bytes a row, or 40 for an address that is no account.
