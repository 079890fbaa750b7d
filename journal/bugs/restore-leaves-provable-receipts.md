# F760: a restore left receipts unverified that it could have proved

**Found by** the simulator, in about one seed of 1,700: "the log of node N gives Err(Unverified(..))" after a partial restore.

**Cause.** There were two. Each backup was of a node whose log began after a gap, with no seal yet for those blocks.

| Seed | Blocks after the gap | Saved states | Nothing can prove | Could be proved, and was not |
| --- | --- | --- | --- | --- |
| 4 | 4 to 7 | 5, 6 | 4 and 5 | 6 |
| 4223 | 3 to 9 | 7, 8 | 3 to 7 | 8 |
| 4772 | 11 to 16 | 12, 16 | 11 and 12 | 13 to 16 |

The seeds failed on the first kind, where the check was wrong. A restore does not trust a backup's receipts, and must mark those that no seal and no
earlier state proves. The check took any such mark on an undamaged disk for a fault. The second kind was the restore's fault: it looked for a state only before a
whole range of unproved blocks, and not among them.

**Fix.** The restore also runs from the first state within such a range. The check accepts the mark only on blocks that a restore of that node has reported,
and then demands the true block and the true receipts. For other blocks of the log it compares only the reference.

**Test.** `receipts_that_cannot_be_computed_again_are_restored_and_shared_with_their_mark` in `crates/sim/tests/cluster/backups.rs`, and the three seeds.

**Cost.** Such a restore copies one more state, and runs the blocks between two checkpoints.
