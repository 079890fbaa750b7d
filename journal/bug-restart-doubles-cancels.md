# F361: a restart in a halt counts a producer's cancels twice

**Found by** an independent, model-run test of the changes to cancels.

**How it showed.** In a halt, a producer that held 3.4 blocks of cancels was restarted, and then took 400 more. The leader kept 100 of those, and 300 cancelled transfers were paid.

**Cause.** It seals its cancels again under other hashes, and the others still hold the old batches. `surplus` in `batches/mod.rs` counts both, and drops the newest past 6 blocks.

**Open.** There was no time. `known-bugs/run F361` shows it.
