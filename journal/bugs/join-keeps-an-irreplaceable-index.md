# F2559: a join can set an irreplaceable index aside

**Found by** an independent, model-run test.

**Cause.** An archive that lacks old blocks has no state at or before the base once its later ones are discarded. Its index cannot go back without one.

**What failed.** We had the index keep the first state that the node fetches, and wait for its block. That works only if the archive joins before the producers save their next state, so we took it out again.

**Fix.** None for an archive that just starts: its index is moved to `data/accounts/aside`, and nothing is deleted. `join` and the runbook say to restore the restart's backups first, which brings such a state.

**Test.** [`backup/join_keeps_an_irreplaceable_index`](../../tests/regression/cases/backup/join_keeps_an_irreplaceable_index.py).
