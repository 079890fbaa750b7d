# F345: a rolled-back follower levels with its first peer

**Found by** an independent, model-run test of the changes to followers and clients.

**How it showed.** In a halt, a follower on a snapshot linked first to a producer that was itself behind. It then served an older final height than before, marked as stale, though another seed had the later one.

**Cause.** The fix of F15 stops doubting the disk at the first producer, and the follower keeps only that one.

**Open.** There was no time. `known-bugs/run F345` shows it.
