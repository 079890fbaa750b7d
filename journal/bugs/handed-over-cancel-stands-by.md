# F304: a handed-over cancel stands by after its keeper restarts

**Found by** an independent, model-run test of the core.

**How it showed.** In a halt, a producer that stopped handed a cancel to the one that held its target. That one restarted, sent only the target, and paid it.

**Cause.** The fix of F196 excepted cancels from standing by as they arrive, but not as they are read back from disk.

**Fix.** Both places ask one function. So the cancels of undone blocks go out at once too, as a target does that its own node has acknowledged.

**Tests.** `a_cancel_that_was_handed_over_does_not_stand_by_once_its_keeper_has_restarted` in `crates/sim/tests/cluster/admission/custody.rs`, and `tests/regression/run F304`.

**Cost.** Every producer sends the cancels of an undone block again, so all but one copy are repeats.
