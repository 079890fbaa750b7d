# F2003: a producer that returns with a lost change halts the restored chain

**Found by** the project's own records, which admitted it.

**How it showed.** Three of four producers had gone on from a backup. The fourth came back during their next restart, and showed them a change of the lost branch. They saved it, and made no block even once it was gone.

**Cause.** A producer whose chain stands still must believe another's handover, or one that has slept could never catch up.

**Fix.** The side that can tell decides. Producers show each other their last final block before their status, and none shows a handover while it is looking that block up in its own log. The returning one finds the conflict, and stops.
That first missed a node whose own seat the lost change had given or taken, since the two ends disagree on what it is. So in a halt a producer shows its final block to every peer, and a leaver reads it too.

**Left,** by reading. A returning node that runs 0.4.0 does not wait for the comparison.

**Test.** [`recovery/producer_returns_with_a_lost_change`](../../tests/regression/cases/recovery/producer_returns_with_a_lost_change.py).
