# F1109: members' routes ignore `at=confirmed`

**Found by** an independent, model-run test of clients' requests against the promises.

**How it showed.** In a stall of finality, `/keys?at=confirmed` answered 503, so members could neither claim nor object.

**Cause.** The routes read the level that was asked for, but stood behind the guard of the final state.

**Fix.** They stand behind the guard that follows `at`.

**Test.** `tests/regression/run F1109`.
