# F1042: after 30 changes a founder never recovered from a lost disk

**Found by** an independent, model-run test of changes of the chain.

**How it showed.** The last of four founders lost its disk, and stayed at block 0 with three peers.

**Cause.** It took the newcomers for strangers, read them at 16 KiB/s and closed their links after 3 s. A message of 30 handovers takes longer.

**Fix.** A producer whose known committee makes no blocks reads a stranger that names a later epoch at 512 KiB/s.

**Test.** The case `recovery/lost_disk_after_many_changes`, which fails on 0.4.0.

**Other ways.** Smaller messages would not help against senders of 0.4.0. The full pace, or keeping such links, would give much to anyone who merely names a later epoch.
