# F1102: one unreadable object stops a restore

**Found by** an independent, model-run test against outside systems.

**How it showed.** One object answered 403. `restore` gave nothing, although another backup had its blocks.

**Cause.** Every error but "not found" ended the reading.

**Fix.** A lasting error is that object's damage, if the place still answers for a name that does not exist.

**Test.** `tests/regression/run backup/unreadable_object_stops_restore`, which shows the bug on 0.4.0.

**Cost, and what is left.** An object that keeps failing with a server's error takes a minute to give up.
