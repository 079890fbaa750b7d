# F180: a follower's backup restored nothing

An independent, model-run test of the disks, backups and history found it.

**How it showed.** Every disk was lost, and a full backup was put back at a follower. The producers, on `--trust-disk`, began again at block 0, and the follower stopped with status 78.

**Cause.** A producer that goes on without witnesses asked only producers, and took no block from a follower. An older backup at a producer beat a newer one at a follower in the same way.

**Fix.** Such a producer says in its status that it seeks the chain (`crates/replica/src/replica/restore.rs`). A follower answers with its last certificates. A later one goes to consensus,
which then goes on from nothing earlier, and the follower becomes a source of blocks and state. The producer runs the follower's blocks if its log has them, which is quicker than salvaging them later.
It listens only while the chain stands still. Otherwise a follower of a branch that was given up could stop all producers through one that is restored late.

**Cost.** A restored producer waits for followers for 4 to 16 s, a lone one too. Whoever shows a later certificate and withholds its blocks holds a restore up until it is shut out. The log names it.

**The older blocks** of a follower that is no archive have no seal, so no producer could ask for them. Asking followers in the survey would have let any stranger give false receipts.
A producer now *salvages* such segments (`crates/replica/src/archive/salvage.rs`). It traces their headers down by hash from a block that it knows, and then runs the chain from its genesis through them,
so that only the blocks come from the peer. Tracing comes first, so that nothing but the chain's own blocks is ever run.

That costs each producer one run of the chain and a second state, begun anew after a restart, and a round trip for each block or 256 KiB.
It takes a segment from one peer that has all of it, and needs every earlier block.

**Tests.** `crates/sim/tests/cluster/restored_followers.rs`, and `tests/regression/run F180`.

**Since then** what was left open has been fixed by [holders' ranges and an offline restore](../restore.md).
