# F203: a head reads another field

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** `heads::<OnlyDeposit>()` over `Account { debt, deposit }` built, and gave the debt.

**Cause.** The build compared only the fields' types.

**Fix.** Where both are structs, it compares their names too.

**Test.** `a_head_that_names_its_fields_has_the_names_of_the_first_ones` in `crates/sdk/src/storage/types.rs`, and `tests/regression/run F203`.

**Cost.** A sound head with other names must be renamed.
