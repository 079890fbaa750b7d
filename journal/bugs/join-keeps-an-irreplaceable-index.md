# F2559: a join can set an irreplaceable index aside

**Found by** an independent, model-run test.

**Cause.** An archive that lacks old blocks has no state at or before the base once its later ones are discarded. Its index cannot go back without one.

**What failed.** We had the index keep the first state that the node fetches, and wait for its block. That works only if the archive joins before the producers save their next state, so we took it out again.

**Fix.** Such an archive refuses to start until a restore has brought it a state. A node that has a state from before the base needs none.

**Test.** [`backup/join_keeps_an_irreplaceable_index`](../../tests/regression/cases/backup/join_keeps_an_irreplaceable_index.py).
