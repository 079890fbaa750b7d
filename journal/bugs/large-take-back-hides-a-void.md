# F1138: a large `take-back --all` hides a later `void`

**Found by** an independent, model-run test of the treasury.

**How it showed.** With over 1,000 open motions, a `void` was "not pending" to the second officer, and the link claimed its account.

**Cause.** The API listed only the 1,000 motions that lapse first.

**Fix.** The list has pages, and the commands read them all.

**Test.** `a_thousand_open_motions_hide_no_later_one` in `crates/cli/tests/nodes/treasury/motions.rs`, and the case `treasury/large_take_back_hides_a_void`.

**Cost, and what is left.** The console reads only the first page, and a node of 0.4.0 has no other.
