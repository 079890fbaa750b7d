# F1015: snapshots replaced a final block once their marks were gone

**Found by** an independent, model-run test of the faults that the project's own records admit.

**How it showed.** Three producers of four were rolled back, with their folder of marks gone as in a new container. They made other blocks final, and logged nothing.

**Cause.** A missing or unreadable mark counted as no sign.

**Fix.** The data notes that it has a mark outside its home, once that is durable. A start that misses the mark makes the record unproven. An unproven producer now also waits for followers before the others' answers count as proof. See [the entry](../absence-proves-nothing.md).

**Test.** The case `recovery/snapshot_without_marks_replaces_a_final_block`, which fails on 0.4.0. Also the cases `recovery/marks_in_memory` and `recovery/sound_homes_without_marks_wait`, the simulator's tests of disks that have lost their marks, and the model's `an_unproven_disk_undoes_no_final_block_whenever_its_wait_for_blocks_ends`.

**Cost.** If most producers lose their marks at once, the chain waits for every producer, and 4 to 16 s for followers.

**Left.** If every producer is rolled back, has lost its mark, and has no running follower, nothing can tell that from a restart.
