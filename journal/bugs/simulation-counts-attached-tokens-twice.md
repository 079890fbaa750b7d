# F3206: a simulation counts attached tokens twice

**Found by** a model-run test of 0.6.0.

**How it showed.** A contract that read its caller's tokens saw the attached ones there too, but only in a simulation.

**Cause.** A block takes them from the sender before the call pins the tokens, and the simulation did not.

**Fix.** The simulation takes them too, if the sender has them.

**Test.** [`ledger/simulation_counts_attached_tokens_twice`](../../tests/regression/cases/ledger/simulation_counts_attached_tokens_twice.py), and the generator in `crates/audit/tests/anything`.
