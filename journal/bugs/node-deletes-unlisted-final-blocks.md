# F1267: a node deletes final blocks that no manifest names

**Found by** an independent, model-run test of backups.

**How it showed.** A producer at block 11 accepted `--trust-disk` though its backup had parcels up to block 26, and then deleted those.

**Cause.** The guard, the sender and the search for strays read only the manifest.

**Fix.** The guard counts the certified blocks and unreadable parcels beyond the manifest. The sender writes nothing until its node has the same last certified block. A stray parcel stays until the backup has all its heights.

**Test.** `tests/regression/run backup/node_deletes_unlisted_final_blocks`. See also `a_node_leaves_alone_another_branch_that_no_manifest_names` in `crates/cli/tests/nodes/continuous_backup.rs`.

**Cost, and what is left.** One more listing whenever the sender starts.
