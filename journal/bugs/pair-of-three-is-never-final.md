# F22: pair of three is never final

The project's own records admitted it.

**How it shows.** With three producers, one down and another restarted, nothing becomes final without `--trust-disk`.

**Cause.** Two final quorums of 2 in 3 share one producer, so a restarted one waits to hear from both others. See [old-disks.md](../old-disks.md).

**There is no safe fix.** Take producers A and R, with B out of reach, and two pasts:

1. B and R crashed, and R has started again on its own disk.
2. While A was away, R and B made blocks final. R was then put back on a snapshot of its volume.

A and R have the same disks after both, inodes and birth times included, and get the same messages. So a rule that makes a block final after the first contradicts a final block
after the second, and one snapshot is promised to replace none. Blocks are confirmed meanwhile, so computations advance.

**What was weighed.** A copy of the last vote outside the volume, in memory that outlives the process, would tell a plain restart from a snapshot. It is gone after a reboot, and wrong for a home
that has run on another machine in between. A mark for a clean stop is in the snapshot too.

**Tests.** `two_of_three_cannot_make_a_block_final_once_one_has_restarted` in `crates/consensus/tests/committee/two_pasts.rs` runs both pasts. It checks that the disks are equal, and that the second has a
final block which they lack. `tests/regression/run F22` shows the wait on real nodes.
