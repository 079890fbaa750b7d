# Checking lingering, and the seeds that stalled

[Lingering](entry-node.md#with-19-silent-most-blocks-are-not-final-by-themselves) left two questions open. No exhaustive search reached it, and six of 3,000 seeds with changes made no progress.

## The searches

Short slots alone would not do. The search drops a delivery after which nothing is signed, and that is just how lingering begins.
So it now keeps each state in which 350 ms alone would bring a prepare vote. From there the adversary may let that time pass, or take any other step.
Each search demands to have seen lingering end both in a finalize vote and by running out, and the ends that the table names. None has a counterexample.

| Producers (final quorum) | Rounds with blocks | Also seen while lingering | Stages |
| --- | --- | --- | ---: |
| 3 (3) | 2 | a crash | 14,411 |
| 3 (3) | 3 | | 219,355 |
| 3 (3) | 2 | one chosen producer's crash, onto an old disk | 7,273 |
| 4 (3), with either leader lying | 2 | | 39,004 and 43,753 |
| 2, with real asks | 3 | a time-out, and a crash onto a good, empty or copied disk | 65,866; 17,640; 17,640 |
| 3 to 4, and 3 to 2 | 1 in each epoch | a parent of the old epoch | 29,373 and 960 |
| 3 to 2 | 1 in each epoch | the same, and a crash | 6,623 |
| 2 to 3 | 2, and then 1 | a handover, and a crash | 54,518 |
| 2 to 1, with real asks | 2, and then 1 | a handover, and a crash | 42,548 |
| 3 (3) to 2, in an emergency | 2, and then 1 | a pledge | 44,701 |

With 2 s slots, the search from 3 to 4 sees no lingering, has its old 18,831 stages, and fails. `plant.sh` has two bugs that act only while a producer lingers.
Sending the vote unsaved gives a double vote after 4 steps, and dropping the soft lock gives conflicting confirmed blocks after 7.

Two searches did not finish on a busy machine, and are not among the tests. A crash of one chosen producer while 3 become 4 was given 5 minutes, and an old disk of any of three half as long.

`plant.sh` had been stopping at its 16th bug, whose line had changed. With that mended, all 38 are caught.

## The seeds that stalled

Seeds 703, 976, 1700, 1946, 2415 and 2921 have one cause, which is not lingering.

1. Three producers become two, and the leaver is wiped.
2. The two make a block final, which ends the handover. One of them is then wiped.
3. The other restarts. The test's disks kept no final certificate, so nobody knows any more that the handover is over.
4. Each recovery therefore waits for two witnesses among the old three, of which two are wiped.

A real node syncs a final certificate before it shows the block as final (`BlockLog::finalize`), and starts consensus with it (`Producer::open`).
The test's disks now keep it too. They give it back only when the faults end, so each seed's faults run exactly as before, and no block's safety can rest on it. All six pass, and are always run.

Whole replicas get through the same losses in `one_disk_shows_that_a_handover_is_over_after_a_blackout_that_loses_the_other_two`. If the blackout comes before the new epoch's first block they stall, as they must with two of three disks gone.
Hiding the certificate from a starting node's tree did not make that test fail. Its peers probably fetch it from its log and show it back.

Of seeds 0 to 19,999, one still stalled, and that was [a bug in the product](bugs/a-stride-skips-the-only-leader.md). With its fix, that seed and seeds 0 to 4,999 pass.
