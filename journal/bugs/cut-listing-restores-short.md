# F1087: a cut listing restores short

**Found by** an independent, model-run test against outside systems.

**How it showed.** The metric said 231, and `restore` succeeded at 191.

**Cause.** A service ended a page without the token that the library looks for, and the page was taken for the whole.

**Fix.** A listing asks on from its last name until nothing follows. Readers also ask by name for later manifests, and take later parcels.

**Test.** `tests/regression/run backup/cut_listing_restores_short`, which shows the bug on 0.4.0.

**Cost, and what is left.** One more request for each listing.
