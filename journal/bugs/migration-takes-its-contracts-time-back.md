# F2308: a migration takes its contract's time back

**Found by** an independent, model-run test of deadlines and late copies.

**How it showed.** A migration waited for a stranger's upgrade, and was then told a time before that of a direct call which had passed it.

**Cause.** Only ordinary calls took the time of those that had passed them.

**Fix.** That is now done where both kinds of call begin to run.

**Test.** [`contracts/migration_takes_its_contracts_time_back`](../../tests/regression/cases/contracts/migration_takes_its_contracts_time_back.py).
