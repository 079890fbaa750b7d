# F1035: backups break after a restart of an empty epoch

**Found by** an independent, model-run test of changes of the chain.

**How it showed.** After an outage within a change and an emergency restart, `backup`, `verify` and `restore` saw nothing after block 0.

**Cause.** The restart's block begins two epochs but carries one handover, and the reader knew only that.

**Fix.** `handovers_in_block` gives both. `handover_claims` is unchanged, since peers' messages go through it and must name every handover.

**Test.** `tests/regression/run backup/backup_loses_blocks_after_restart`, which shows the bug on 0.4.0.

**Cost, and what is left.** None.
