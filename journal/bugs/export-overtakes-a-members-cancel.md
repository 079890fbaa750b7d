# F3247: A bank run passes a member's earlier cancel

**Found by** a model-run test of 0.6.0.

**How it showed.** Her cancel waited behind a dividend. A later `bank export` passed it, and the file paid the account that she had disowned.

**Cause.** Every officer's call goes first in the fund's queue.

**Fix.** Under rules 7 a run's closing gives way to the calls that it has passed. On rules 6 the command waits until the queue is empty.

**Test.** `members/export_overtakes_a_members_cancel`, on rules 6 and 7, and `crates/treasury/tests/model/overlaps.rs`.
