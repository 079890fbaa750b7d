# F832: dead state could fill a disk that had room for the live state

**Found by** sizing [the large day](../large-day.md#the-short-day) for disks with 24 GB free.

**Cause.** Pruning let the packs grow to 2.5 times the live chunks, whatever the disk's size. With about 10 GB live, all producers would have stopped at about the same time, with over half of their packs dead.

**Fix.** Pruning leaves dead bytes in at most half of the spare room, and falls due again after a further quarter. It then copies fuller packs, so it writes more.

**That was not enough.** On [the full day](../large-day.md#the-full-day), 16 of 60 producers still filled their disks. A pruning took three minutes there, and checkpoints waited for it only once the packs had grown by an eighth.
That was 2.7 GB, and less was free. One of the 16 was started again, and stopped after 10 s: a pruning began only after a checkpoint, and no checkpoint fitted.

**Second fix.** Checkpoints wait once they have taken half of the room that was free. One that may not fit waits too, or prunes first. Emptied packs are kept only while there is room for them.

**Third fix.** The next pruning fell due at a size that was counted from the end of the last, so whatever was written during a slow pruning put off the next one. It now counts towards it.
That was found by reading, and has no test of its own.

**Tests.** `prune::a_disk_of_under_twice_the_live_chunks_does_not_fill` and `prune::a_store_that_starts_on_a_disk_full_of_dead_chunks_makes_room`.
`interleaved::checkpoints_wait_for_a_pruning_sooner_where_little_room_is_free` holds a pruning up. Without the earlier wait, checkpoints take four fifths of the free room there.

On [the third trial](../large-day-reads.md#the-third-trial-on-sixty-producers), with all three fixes, no disk filled. A large node has still not been started on a full disk.
