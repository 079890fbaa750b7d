# F122: simulation omits a module's fee

**Found by** an independent, model-run test of the core.

**How it showed.** A simulation left out what a tipped call that cannot start pays for its module's size.

**Cause.** That rule was written only where a block runs a call.

**Fix.** Both use `least_fuel` in `crates/ledger/src/prepaid.rs`.

**Test.** `a_simulation_gives_the_fee_of_a_call_that_cannot_start` in `crates/ledger/tests/ledger/estimates.rs`.

**Cost.** None.
