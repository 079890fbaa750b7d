# F345: a rolled-back follower levels with its first peer

**Found by** an independent, model-run test of the changes to followers and clients.

**How it showed.** In a halt, a follower on a snapshot linked first to a producer that was itself behind. It then served an older final height than before, marked as stale, though another seed had the later one.

**Cause.** The fix of F15 stops doubting the disk at the first producer, and the follower keeps only that one.

**Fix.** A follower that gets no blocks also stays the spare of a node that has more than any that it holds a place with, and so fetches the rest.

**Test.** `in_a_halt_a_follower_catches_up_from_a_second_producer_if_its_first_is_behind` in `crates/sim/tests/cluster/followers.rs`, and `tests/regression/run F345`.

**What is left.** Until it reaches that node it serves what the first had, marked as stale. That is the limit of [F15](follower-snapshot-goes-back.md).

**A doubt.** In one later run, with producers at three heights, a rolled-back follower stayed at the middle one for 45 s. That did not repeat.
