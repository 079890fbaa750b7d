# F269: a fraction of three places is read as thousands

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** Shares of `12.500`, `5.000` and a typed `10` loaded as 12,500, 5,000 and 10, between commas or tabs.

**Cause.** The fix of F206 distrusted only cells that end in `000`.

**Fix.** A bare row shows that a point groups thousands only between semicolons. The like rule for commas was built first, and refused an ordinary English sheet that was saved with tabs or semicolons.

**Test.** `three_decimal_places_are_not_taken_for_thousands_because_of_one_bare_row` in `crates/treasury/tests/sheet.rs`, and `tests/regression/run F269`.

**Cost, and what is left.** `1.200` beside `35` is refused between tabs, or as text in a workbook. A German `12,500` beside a typed `10` still loads as thousands, since those are the bytes of that English sheet.

**Ended by** [control totals](../sheet-control-totals.md): a sheet with two readings loads only as its stated totals say. The tests of the rules above were rewritten for that.
