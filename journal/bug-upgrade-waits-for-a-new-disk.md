# F154: an upgrade waits for a new disk

An independent, model-run test of the upgrade and the engine found it.

**How it shows.** An upgrade from 0.1.0 makes no block while one producer is down, or is on a copied or empty disk. Use `--trust-disk` on the others.

**Cause, as far as known.** `crates/consensus/src/restart.rs` needs an answer from every other producer, and one that is behind answers nobody.

**Test.** `known-bugs/cases/upgrade/upgrade_waits_for_a_new_disk.py`, which `known-bugs/run F154` runs.

It is open, as there has been no time to try a fix.
