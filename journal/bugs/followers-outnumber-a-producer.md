# F306: followers can accept more cancels than their producer takes

**Found** while fixing [F300](follower-cancel-is-dropped.md).

**How it shows.** A stranger fills so many followers of one producer with cancels that it holds 4 blocks of them. A follower then accepts one more, the producer drops it, and its target is paid.

**Cause.** Each follower takes a quarter of a block of cancels on its own word, and there may be thousands of followers. No producer can hold all that.
An independent test found that in a halt a follower takes 2 blocks of cancels whose targets it holds, so one busy follower and no stranger will do.

**What was tried.** Holding the cancel back, where it is now dropped, loses in the same way. A sure share for each link fails against a stranger who uses the same follower or its subtree.
The follower could answer only once a producer has taken the cancel. That needs an answer across every hop, and would refuse cancels while a follower is cut off, which now win if its link returns in time. It was not built.

Two small changes were weighed, and not made. A full producer could still take a cancel whose target it holds. That would clear the script, which has one producer, but not the bug: the target may be at another, or come later,
and the producer would pass the 6 blocks that leaders keep of it. Or a follower could take fewer, but any amount is too much for enough followers, and a mass cancel through one would be refused where it now wins.

The sender is not misled: `cancel` says that it has succeeded only once a block shows that.

**Test.** `tests/regression/run F306`.

**Fixed** since: the follower is told, and refuses. See [What an acknowledgement promises](../what-an-acknowledgement-promises.md), and `followers_refuse_cancels_before_their_producer_must_drop_any` in `crates/sim/tests/cluster/admission/floods.rs`. The case now allows that refusal, and demands that every accepted cancel ends.
