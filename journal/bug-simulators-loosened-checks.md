# W2: simulator's loosened checks

The project's own records admitted it.

**How it shows.** The simulator checks throughput only once pools are empty, lets its deadline for progress grow, and excuses history that is lost by disks wiped in turn.

**Cause, as far as known.** `Throughput` was loosened in commits 2ba7d10 and 64ef02a, and `Progress` in 55d31a3. `is_owed` in `crates/sim/src/history.rs` excuses F1.

**Test.** It has none yet.

It is open, as there has been no time to try a fix.
