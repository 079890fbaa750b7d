# F103: a passed address inherits

**Found by** an independent, model-run test of what the project's own records admitted.

**How it showed.** A newcomer who had been given a member's old address had her dividend, and replaced her vote.

**Cause.** The register judged one departure at a time. An id that left an address and was now gone looked corrected to
the address's holder, though it had gone on elsewhere.

**Fix.** `take_over` sees all of an id's departures together. An id is corrected only at the address that it had last,
and only to an id with no past of its own. Two rows of one snapshot are never taken for one person. The first version
lacked the last two conditions, and the model found both once it stopped skipping such stories.

**Test.** `a_newcomer_who_was_passed_an_address_has_nothing_of_the_member_who_then_left` in
`crates/treasury/tests/sandbox/heritage.rs`.

**Cost, and what is left.** If a later leaver also replaced the record of her last address, nothing tells this from a
correction.

**Since rules 4.** The inference above is gone, with its tests. Such a row is unknown until the board links it, as `crates/treasury/tests/sandbox/heritage.rs` shows. See [Calls that carry their context](../calls-with-context.md).
