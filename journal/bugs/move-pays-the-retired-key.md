# F470: a dividend goes to the key that `move` has just retired

**Found by** an independent, model-run trial of the treasury as a cooperative would use it.

**How it showed.** A member reported a lost key during a dividend. `move` said that it was done, and the dividend then went to the lost key.

**Cause.** A payout pays the register of its start, and no command looked for one.

**Fix.** `move`, `import` and `approve` refuse to change an address while a payout runs, and say how much it would get and how to stop the payout. They look again afterwards, and fail if one began meanwhile. See [Calls that carry their context](../calls-with-context.md).

**Test.** `tests/regression/run F470`.
