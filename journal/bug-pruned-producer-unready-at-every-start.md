# F181: a pruned producer is unready at every start

An independent, model-run test of the disks, backups and history found it.

**How it shows.** A producer among several that deleted blocks under 0.1.0 is not ready for 36 s after each start.

**Cause, as far as known.** `crates/replica/src/archive/rebuild.rs` waits anew at each start for segments that nobody has.

**Test.** `known-bugs/cases/disks/pruned_producer_unready_at_every_start.py`, which `known-bugs/run F181` runs.

A lone producer waits only while an archive is linked, so it is ready at once. For several it is open, as there has been no time to try a fix.
