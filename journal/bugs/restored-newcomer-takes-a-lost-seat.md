# F2468: restored newcomer takes a lost seat

**Found by** an independent, model-run test of nodes from lost branches.

**How it showed.** A restored newcomer, whose seat the restore has lost, takes that seat on a stray follower's word.

The producers go on from a backup of before the newcomer was seated. It is restored too, gets --trust-disk
like every producer, and follows the restored chain. The producers are restarted. Meanwhile a follower that
has been off since the loss dials it, and it believes the lost change, though that conflicts with its own
final blocks. It then follows nothing and answers 503 until it is restarted, and names no conflict. With
--control the stray follower stays off.

**Cause.** replica/succession.rs `believes`, the new `seeks_seat`: `config.trust_disk` lasts for the life of the process, so a restored newcomer that already follows the restored chain believes, in any halt, a stray follower's lost handover of its seat. No conflict is looked for, as it has never had a seat. The fix of F2348 caused it.

**Fix.** Ended by [timelines](../timelines.md). A lost branch is now another timeline, whose nodes do not link and whose certificates do not count.

**Test.** [`recovery/restored_newcomer_takes_a_lost_seat`](../../tests/regression/cases/recovery/restored_newcomer_takes_a_lost_seat.py).
