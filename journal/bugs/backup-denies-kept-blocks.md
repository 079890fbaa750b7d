# F199: a backup said that no producer gives blocks that one gave

An independent, model-run test of the operators' tools found it.

**How it showed.** Three producers of four had deleted early blocks under 0.1.0. The backup of one of them exited 0 and called those blocks gone, so nobody had cause to spare the fourth's disk.

**Cause.** The fix of F175 took its own node's failure to fetch a block for proof that nobody has it. Blocks with no seal cannot be fetched.

**Fix.** Each node says in its status where the blocks on its disk begin, and shows as `older_blocks_from` whether another producer's begin earlier. If one has the block, the backup fails and says which to back up.

**Cost.** On such a chain only the producer with the most blocks makes a full backup. A producer that lies about its blocks can make the others' fail.

**Test.** `tests/regression/run F199`.
