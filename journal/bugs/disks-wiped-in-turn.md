# F1: disks wiped in turn

The project's own records admitted it.

**How it showed.** Three of four producers were wiped, each after the last was ready and voting, and final blocks were lost for good. The simulator excused that.

**Cause.** A producer looked well long before it had its pieces. No code survives the loss of three pieces of four, so the fault was in what the operator was told.

**Fix.** A producer that lacks its share is *rebuilding*: it votes and answers, but is not ready or healthy, and every producer shows that. It follows from the files, so it outlasts a restart. It ends
when the share is back, or nobody has given it for a while.

Blocks that a state sync skipped in the open segment cannot be fetched until it is complete. Always waiting for that would keep every producer that jumps unready for up to 64 blocks, and never waiting loses them
when all are wiped within one segment. So they count only while few others have them in their logs.

The simulator no longer excuses all history once a third of the disks have been lost. At each loss it looks at what the disks still hold, and excuses only the segments with too few pieces and no whole. A block that only a follower has no longer counts as kept.

**Tests.** `crates/sim/tests/cluster/rebuilding.rs`, `crates/sim/src/history.rs`, and `tests/regression/run F1`.

**Cost.** A balancer leaves a producer out while it rebuilds, and the margins do too. Where history is lost for good, a producer that lacks its share is unready for 12 to 60 s after each start.
