# F340: `status` calls a final transaction unknown

**Found by** an independent, model-run test of the changes to the clients.

**How it showed.** Behind a balancer with two cut-off followers, `status ID` said that a final payment was unknown, with no warning.

**Cause.** The fix of F283 asks again after an old answer that is not marked, but a denial had left as an error before that check.

**Fix.** The check comes first.

**Test.** `so_is_one_that_denies_something` in `crates/client/tests/balances.rs`, and `tests/regression/run F340`.

**Cost.** One more request after such a denial.
