# F129: paused follower's clock

An independent, model-run test of the clients and the network found it.

**How it shows.** A follower whose clock lost the time of a pause gives an old balance as current, just as it wakes.

**Cause, as far as known.** `crates/http/src/freshness.rs` dates by the wall clock alone, and the step is seen only at the replica's next pass.

**Test.** `tests/regression/cases/consensus/paused_follower_clock_back.py`, which `tests/regression/run F129` runs.

Fixed by the change for F61, and no change was made for it alone.
