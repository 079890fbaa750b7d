# F3282: a member's statement shows another's payment

**Found by** a model-run test of 0.6.0.

**How it showed.** A member's statement had a line for a list that paid only someone else, with its amount and the hash of its one row. Trying the members' addresses gave the payee.

**Cause.** The gateway passed the fund's output on as it was.

**Fix.** A statement has only the lists with a row of the member's, each as if that were its only row. See [a member's views](../members-views.md).

**Test.** `tests/regression/run F3282`, and the test of two chains in `crates/cli/tests/nodes/treasury/gateway.rs`.

**Cost.** Each request for a statement reads all of the fund's pages, so a client's two requests read them twice.
