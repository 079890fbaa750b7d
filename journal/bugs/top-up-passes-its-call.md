# F191: a top-up passes its call

**Found by** an independent, model-run test of the ledger and clients' records.

**How it showed.** An officer's top-up reached a block before its call to a locked, reserved contract, and failed.

**Cause.** The fix of F12 gave every class of the outbox its lanes, and the smaller transaction went first.

**Fix.** Only the class of waiting calls has lanes.

**Test.** `a_top_up_stays_behind_its_call_to_a_locked_and_reserved_contract` in `crates/sim/tests/cluster/admission/floods.rs`, and `tests/regression/run F191`.

**Cost.** None.
