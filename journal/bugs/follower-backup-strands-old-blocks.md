# F223: after a restore from a follower's backup, the blocks of 0.1.0 stayed on one disk

An independent, model-run test of the operators' tools found it.

**How it showed.** Every disk was lost, and a follower's full backup went into one producer's home. The others answered 410 for good for every block of rules 1.

**Cause.** That backup has blocks and no seals. One producer's word is not taken for a block of rules 1, since honest producers may have deleted theirs and left a liar alone with it.

**Fix.** A producer that begins on an empty disk and is started with `--trust-disk` has its operator's word for what the others hold. It notes that on its disk, and takes such a block if a final quorum has answered and nobody disputes it.

**Cost.** A liar among the restored producers could give false receipts for blocks of 0.1.0 that nobody else has, as it could for any later block after such a loss.

**Speed.** Such segments come at about one in 6 s, since each first waits for a seal, unless they can be [salvaged](follower-backup-restores-nothing.md).

**Test.** `tests/regression/run F223`.
