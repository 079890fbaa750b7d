# F428: a member with no address is dropped as a subtotal

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** Suma Rao had an id, 10 shares and no address yet, below one member with 10 shares. The sheet loaded without her, and without a word.

**Cause.** Any word for "total" in the first filled cell made a row a total. Checking its sum was thought to be enough.

**Fix.** A row with shares and an id is a member's, unless the id is the total's label or counts the members above. A label with Sum, Suma or Summa and two capitalised words is a name.

**Tried first.** Distrusting only labels of several words. That still dropped Suma where first names have a column of their own, and Suma Rao where names are the ids.

**Test.** `a_member_with_no_address_is_not_taken_for_a_subtotal` in `crates/treasury/tests/sheet.rs`, and `tests/regression/run F428`.

**Cost, and what is left.** A total with other text in the id's column, or labelled `SUM OF SHARES` there, is refused with its line. A member with no address whose id itself reads as a label,
such as `Suma` or `Total Fitness`, and whose shares equal the sum above, is still dropped: those are the bytes of a sound subtotal
(`tests/regression/cases/treasury/id_that_reads_as_a_total.py`).

**A second reading**, model-run and of the code alone, adds this. A member with such a word in their name also passes as a total if their id is the number of members above, as it is where ids count from 0.

**Ended by** [control totals](../sheet-control-totals.md): a sheet with two readings loads only as its stated totals say. The tests of the rules above were rewritten for that.
