# F3522: the bench fails on a chain that was once restored

**Found by** a model-run test of the fix of F3221.

**How it showed.** The Rust client's `events(height)` got 400 for good, and the bench hung.

**Cause.** The fix of F3221 gave that client no way to name a height's timeline.

**Fix.** A stream can begin at `(timeline, height)`, and the bench does so. The client does not add its own timeline to a bare height, which may have been stored before the restart.

**Test.** `tests/regression/run F3522`.
