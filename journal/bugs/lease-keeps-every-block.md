# F45: a follower that never finished its sync filled a producer's disk

**Found by** an independent, model-run test of consensus, storage and followers.

**How it showed.** A follower kept asking for a state and never got it. Its producer, with a window of 64 blocks, deleted no block until its disk was full.

**Cause.** Each request renewed a lease, and a lease held every block after its state.

**Fix.** A lease only widens the log's window: to twice its size, or by 512 blocks if that is more. On a disk that is nearly full it does not. The
state itself stays, so a slow joiner finishes it, and then fetches what differs in a later one. No lease lasts over a day.

**Test.** `serving::a_follower_that_never_finishes_its_sync_keeps_only_so_many_blocks_from_deletion`. Before the fix its producer kept 1,361 blocks.
No test waits for the day.

**Cost.** A joiner that takes longer than two windows needs a second, smaller sync. A stranger can still make a node keep two windows.
