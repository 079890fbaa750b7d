# F348: the gate opens while a salvage waits

**Found by** an independent, model-run test of the changes to history.

**How it showed.** Only a follower had kept the old blocks, and it was upgraded 50 s after the producers. Those were ready and lacked nothing, so its disk was replaced, and the blocks were gone.

**Cause.** A segment counted as lacking only until the first try had failed. The next try was up to 10 minutes away, and a new link did not bring it forward.

**Fix.** It also counts for as long as a linked peer says that its disk has the oldest segment that is sought, whatever has failed. So a producer with too little room keeps the gate shut too. A new such peer is asked within 2 s.
Bringing the try forward alone would have left the gate open after each failure.

**Cost.** That word is unproven, so a lying follower can keep `lacking_segments` at 1 on a chain with forgone segments. The log names it.

**Left.** Producers know nothing of a follower that is down, or linked only to another follower.

**Tests.** `tests/regression/run F348`.

**Since then** what was left open has been fixed by [holders' ranges and an offline restore](../restore.md).
