# F180: a follower's backup restored nothing

An independent, model-run test of the disks, backups and history found it.

**How it showed.** Every disk was lost, and a full backup was put back at a follower. The producers, on `--trust-disk`, began again at block 0, and the follower stopped with status 78.

**Cause.** A producer that goes on without witnesses asked only producers, and took no block from a follower. An older backup at a producer beat a newer one at a follower in the same way.

**Fix.** Such a producer says in its status that it seeks the chain (`crates/replica/src/replica/restore.rs`). A follower answers with its last certificates. A later one goes to consensus,
which then goes on from nothing earlier, and the follower becomes a source of blocks and state. The producer runs the follower's blocks if its log has them, since only sealed segments can be fetched from it later.
It listens only while the chain stands still. Otherwise a follower of a branch that was given up could stop all producers through one that is restored late.

**Cost.** A restored producer waits for followers for 4 to 16 s, a lone one too. Whoever shows a later certificate and withholds its blocks holds a restore up until it is shut out. The log names it.

**Left.** A follower that is no archive gives only the blocks in its log. The older ones of its backup stay on its disk, where no producer can ask for them, since they have no seal.
`known-bugs/cases/disks/follower_restores_no_old_blocks.py` shows it.

**Tests.** `crates/sim/tests/cluster/restored_followers.rs`, and `known-bugs/run F180`.
