# F269: a fraction of three places is read as thousands

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** Shares of `12.500`, `5.000` and a typed `10` loaded as 12,500, 5,000 and 10, between commas or tabs.

**Cause.** The fix of F206 distrusted only cells that end in `000`.

**Fix.** One rule for all cells: a bare row shows that a mark groups thousands only if the delimiter is that of the locales which group by that mark.

**Test.** `three_decimal_places_are_not_taken_for_thousands_because_of_one_bare_row` in `crates/treasury/tests/sheet.rs`, and `known-bugs/run F269`.
Another test there read `1,200` between semicolons as 1200, which is this bug in a German sheet. It now has each mark's own delimiter.

**Cost.** `1,200` beside `35` is refused as ambiguous between tabs or semicolons, or as text in a workbook, unless another cell settles it.
