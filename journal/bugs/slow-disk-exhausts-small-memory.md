# F1129: a node with 1 GiB ran out of memory on a slow disk

**Found by** an independent, model-run test of storage and resources.

**How it showed.** With syncs of 300 ms, a follower aborted after 53 s.

**Cause.** Only the cache followed the machine's memory. The backlog of unwritten state stayed at 768 MiB.

**Fix.** `checkpoint_bytes`, from which the backlog follows, is lowered to a sixteenth of the memory beyond 512 MiB. The default is unchanged from 2 GiB up.

**Test.** The case `recovery/slow_disk_exhausts_small_memory`, which fails on 0.4.0.

**Cost.** Smaller machines write checkpoints more often.
