# F2662: a mistyped id removes a member

**Found by** a model-run review of 0.5.0.

**How it showed.** With `--new-people`, a sheet with `1030` for `1003` removed one member and added another.

**Cause.** The count and the sum stay the same.

**Fix.** [`--leaving`](../files-come-with-counts.md) must state how many are removed.

**Test.** [`treasury/mistyped_id_removes_a_member`](../../tests/regression/cases/treasury/mistyped_id_removes_a_member.py).
