# F1842: a sheet with only a header was told that it lacks `address`

**Found by** an independent, model-run test of a cooperative's year.

**How it showed.** `member,shares` alone was refused for a column that is optional.

**Cause.** Finding no members was taken for a sign of unread addresses.

**Fix.** Only a row with an address is taken for that.

**Test.** `a_sheet_needs_no_column_of_addresses`.

**Cost.** None.
