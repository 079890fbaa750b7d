# F19: follower loops through syncs

The project's own records admitted it.

**How it shows.** A follower loops between state sync, resending and leaving its upstream. Seed 21901 fails.

**Cause, as far as known.** It sends old transactions again after a sync, and `crates/replica/src/overlay/watch.rs` leaves an upstream that is slow to take them.

**Test.** `known-bugs/cases/admitted/follower_sync_loop.py`, which `known-bugs/run F19` runs.

It is open, as there has been no time to try a fix.
