# F206: three decimals are read as thousands

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** Shares of `12.000`, `5.000` and a typed `10` loaded as 12,000, 5,000 and 10.

**Cause.** One bare cell was taken as proof that the column is not shown to three places.

**Fix.** Cells that end in `000` prove nothing, unless the delimiter is that of the locales which group by that mark. Refusing them all
would refuse an ordinary `"1,000"` beside `500`.

**Test.** `three_decimal_places_are_not_taken_for_thousands_because_of_one_bare_row` in `crates/treasury/tests/sheet.rs`, and `tests/regression/run F206`.

**Cost.** Such columns are refused between tabs. Three places with a point between semicolons, as in Switzerland, still read as a German
sheet once a bare row is added, since the bytes are the same.

**Ended by** [control totals](../sheet-control-totals.md): a sheet with two readings loads only as its stated totals say. The tests of the rules above were rewritten for that.
