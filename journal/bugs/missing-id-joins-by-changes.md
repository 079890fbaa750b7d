# F1915: missing id joins by changes

**Found by** an independent, model-run test of the fixes of sheets and the API.

**How it showed.** A joiner has no number yet, so pandas writes `NaN` as their id. The manual says that such a new id is
refused, and a whole sheet is. But `import --changes` admits the member "NaN" if the row has an address or
`new`. The next day's joiner with no number is then taken for that member, and overwrites their shares.
With --control the row is in a whole sheet.

**Cause.** treasury/src/sheet/changes.rs `wished` checks for placeholders only in a row with no address, and never calls `stands_for_none` on the others.

**Fix.** The check is made where the row meets the register, so it covers each row that adds an id, and spares a member who has such an id already.

**Test.** [`treasury/missing_id_joins_by_changes`](../../tests/regression/cases/treasury/missing_id_joins_by_changes.py).
