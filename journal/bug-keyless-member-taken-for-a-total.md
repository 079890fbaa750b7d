# F428: a member with no address is taken for a total

**Found by** an independent, model-run test of the treasury.

**How it showed.** Suma Rao had an id, no address, and as many shares as the rows above her. Her row passed as a subtotal.

**Cause.** Any word for a total, in any language, made the first cell a label.

**Fix.** Beside an id, a cell of several words is a label only by the word "total".

**Test.** `a_member_with_an_id_and_no_address_is_not_taken_for_a_total_by_her_name` in `crates/treasury/tests/sheet.rs`, and `known-bugs/run F428`.

**What is left.** With the same coincidence of shares, a name that is such a word alone, or that is itself the id, still reads as a subtotal, which it equals cell for cell.
