# F2363: restore deletes what is left of an index

**Found by** reading the code.

**How it showed.** Only in a unit test. When `restore` took a backup's index, it deleted the lines of the home's own if that had no state, as after a restore that was cut short while it moved that index aside.

**Cause.** `copy_index` set an index aside only if it had its state's manifest. And a `backup` that began again, to wait for a segment's end, set its own first copy aside within the backup.

**Fix.** Any part of an index is set aside. `backup` deletes its first copy before it begins again, which no test shows.

**Test.** `what_is_left_of_an_index_is_set_aside_and_not_deleted` in `crates/node/src/backup/snapshot.rs`.
