# F3283: a token shows another member's balance

**Found by** a model-run test of 0.6.0.

**How it showed.** Any member could read any other's balance in a named token whose `balance` did not call its argument `of`.

**Cause.** The gateway confined an argument by its name.

**Fix.** It confines whichever argument names somebody, serves a token's method only if it has the expected form, and drops a token's events.

**Test.** `tests/regression/run F3283`, and the test of two chains in `crates/cli/tests/nodes/treasury/gateway.rs`.

**Cost.** A member's receipt no longer lists a token's events.
