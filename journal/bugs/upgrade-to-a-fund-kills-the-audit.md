# F1081: an upgrade to a fund kills the audit

**Found by** an independent, model-run test of the engine.

**How it showed.** A contract announced a dividend to 2^60 members, and was upgraded to the fund's code in the same block. Every later audit panicked with "capacity overflow".

**Cause.** The audit trusted an event by its contract's code at the end of the block, and reserved room by the event's own count.

**Fix.** The audit follows upgrades itself, and checks a fund only while it and its register have run nothing but a treasury's code. It names any other fund that pays as unchecked, and sizes nothing by a contract's figures.

**Test.** `treasuries::a_dividend_that_other_code_announces_is_named_as_unchecked_though_that_then_becomes_a_fund` in the testkit, and `tests/regression/run F1081`.

**Wrong guesses.** A contract's `past` in the state looked like the record to use. By reading, two upgrades in different helpings of one block can have the same key there, so one could hide the other. Failing the audit for an unchecked fund would let a stranger fail it for good.

**Cost.** Checking a dividend holds up to 96 bytes a member, where it held 48.
