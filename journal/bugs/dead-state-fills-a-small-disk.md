# F832: dead state could fill a disk that had room for the live state

**Found by** sizing [the large day](../large-day.md#the-short-day) for disks with 24 GB free.

**Cause.** Pruning let the packs grow to 2.5 times the live chunks, whatever the disk's size. With about 10 GB live, all producers would have stopped at about the same time, with over half of their packs dead.

**Fix.** Pruning leaves dead bytes in at most half of the spare room, and falls due again after a further quarter. It then copies fuller packs, so it writes more.

**Test.** `prune::a_disk_of_under_twice_the_live_chunks_does_not_fill`.
