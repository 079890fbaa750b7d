# Vouched blocks are recoverable

A slow producer logs up to 256 blocks ahead of its execution and votes for them. In 0.6.0 their certificates were only in memory.
After a start it ran all of them before it saved one (F3219), and a restart from its card never began (F3217).

| Option | What it gives | What it lacks |
| --- | --- | --- |
| Ask peers for the certificates again | no new record | After a blackout or in a restart nobody has them |
| Keep one certificate, and commit its ancestors a window at a time | The vote record already has the hard lock | While finality is stalled there is no hard lock. The blocks become confirmed but not final, their roots are checked late, and peers cannot fetch a long run of blocks without a certificate from below |
| Log each certificate with the next block | A started laggard is as it was before. Its card and a join know which blocks are confirmed and final | A home that 0.6.0 left has none, nor do blocks that were fetched without any |

The last is the rule, and the second is what happens when a whole window has no certificate. A third piece lets the others fetch such blocks by hash, from the base down.
Each was taken out by itself, and each time a directed test in the simulator failed that passes with it.

The record has a tag that 0.6.0 passes over, so the log keeps its version. It is written only with a block whose parent has yet to run, and needs no sync of its own.
With 60 producers that is about 4 KB a block, and nothing on a producer that keeps up.

Only certificates of the node's own epoch are logged. A restart uses the next epoch's number again, so a later round would not show whether it was discarded.
