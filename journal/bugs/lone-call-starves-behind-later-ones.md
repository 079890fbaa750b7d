# F1884: later long calls starve a call that has met nine upgrades

**Found by** an independent, model-run test of the fixes of waiting calls.

**How it showed.** After the upgrades were over, the call still waited while twenty later calls of its contract ran.

**Cause.** It stayed in a line of its own even when the lock was its own contract's, so it ran only if it woke between two locks.

**Fix.** A call that finds its own contract locked always joins that line.

**Test.** The case `contracts/lone_call_starves_behind_later_ones`.
