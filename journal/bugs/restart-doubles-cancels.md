# F361: a restart in a halt counts a producer's cancels twice

**Found by** an independent, model-run test of the changes to cancels.

**How it showed.** In a halt, a producer that held 3.4 blocks of cancels was restarted, and then took 400 more. The leader kept 100 of those, and 300 cancelled transfers were paid.

**Cause.** It seals its cancels again under other hashes, and the others still hold the old batches. `surplus` in `batches/mod.rs` counted both, and dropped the newest past 6 blocks.

**Fix.** It drops the batch of cancels that was sent longest ago. An honest author has at most 4 blocks, and sends them all after a restart, so those that go are the old copies.
The order of first arrival would not do, since a batch that is sealed again unchanged is old and still needed.

**Cost.** One more index of the batches. The old copies that are kept still take room in blocks.

**Tests.** `an_author_that_seals_its_cancels_again_after_each_restart_loses_none` in `crates/replica/src/batches/tests.rs`, and `tests/regression/run F361`.
