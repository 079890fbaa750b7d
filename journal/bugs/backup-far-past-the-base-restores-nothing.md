# F3551: a continuous backup that runs far past a restart's base restores nothing

**Found by** reading the code while [F3311](backup-past-the-base-restores-short.md) was being fixed.

**How it showed.** Only in the simulator. A backup of a discarded timeline that has over 65,536 blocks after the base, which is a day and a half at 2 s, restored no block. It holds every one up to the base, with their certificates.

**Cause.** Unpacking puts only the last 65,536 blocks into a log, and only a log keeps certificates. So nothing proved a block at or before the base.

**Fix.** The 1,024 blocks up to each base of the home's timeline are logged too.

**Test.** `parcels_that_run_far_past_a_restarts_base_restore_the_blocks_up_to_it` in `crates/sim/tests/cluster/backups.rs`. Real nodes would need over 20 minutes for that many blocks.

**Left.** Such a backup counts only up to its last block that has a certificate of its own, which may be a little before the base. `restore` names the rest.
