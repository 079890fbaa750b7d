# F2631: a cash-out follows the row that had its address

**How it showed.** Four faults were known only by reading or from one dry run. A cash-out from a key that stood only in another's row was refunded to that member. It stayed in their statement.
A sheet that swapped two members sent one's cash-out to the other's bank account. A whole sheet admitted a member again under an earlier id.

**Cause.** The register inferred from a sheet who each row was.

**Fix.** [Changes of identity are stated](../stated-identity.md).

**Test.** [`treasury/people_get_their_own_money`](../../tests/regression/cases/treasury/people_get_their_own_money.py) tells seeded stories with the real commands, and
[`treasury/whole_sheet_admits_an_earlier_id`](../../tests/regression/cases/treasury/whole_sheet_admits_an_earlier_id.py) shows the last.
