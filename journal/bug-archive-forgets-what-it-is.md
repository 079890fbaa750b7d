# F54: archive forgets what it is

An independent, model-run test of edge cases found it.

**How it shows.** An upgraded archive silently becomes a plain node when `FORMAT` is lost or flipped, a `stat` fails, or its disk is replaced. It then deletes the only copy of old blocks.

**Cause, as far as known.** `crates/node/src/home.rs` keeps that fact only under `data/`.

**Test.** `known-bugs/cases/edges/archive_forgets.py`, `known-bugs/cases/operations/archive_forgotten_with_disk.py`, which `known-bugs/run F54` runs.

It is open, as there has been no time to try a fix.
