# F3269: a gateway cannot restart in a halt

**Found by** a model-run test of 0.6.0.

**How it showed.** With `--token`, it tried for 30 s and exited.

**Cause.** It looked tokens up with a client that takes no stale answer.

**Fix.** It takes one there, as it does for the treasury.

**Test.** `tests/regression/run F3269`.
