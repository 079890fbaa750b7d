# F28: upgrade on a full disk

The project's own records admitted it.

**How it shows.** An upgrade on a full disk loops, and then neither release runs on the home. Pruned homes keep `lacking_segments` above 0 for ever.

**Cause, as far as known.** `crates/node/src/home.rs` converts before it checks for room, and `crates/replica/src/archive/store.rs` writes before it deletes. Blocks that most producers had deleted get no seal.

**Test.** `known-bugs/cases/operations/upgrade_on_a_full_disk.py`, `known-bugs/cases/admitted/upgrade_on_full_disk.py`, `known-bugs/cases/admitted/upgrade_lacks_for_ever.py`, which `known-bugs/run F28` runs.

It is open, as there has been no time to try a fix.
