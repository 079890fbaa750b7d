# F312: a capped method locks its contract

**Found by** an independent, model-run test of the ledger and the engine.

**How it showed.** A stranger's call of under 2,000 units, to a method that may use only a first run, locked the contract for 33 blocks.

**Cause.** The fix of F141 ends a run early at depth that its fee does not cover, whatever its cap. One large value splits a prepared bucket into 30 such branches.

**Fix.** A run whose cap fits it is not ended early, at the prices of rules 3. All the depth that it has not paid for is what it has just made, so that is in memory,
and its units allow under 100,000 chunks of it. Failing such a call was weighed, but it would change a result that 0.2.0 gives.

**Test.** `depth_that_a_capped_method_makes_itself_locks_no_contract` in `crates/ledger/tests/ledger/depth.rs`, and `tests/regression/run F312`.

**Cost, and what is left.** A share of a block can go past its offer by such a run. A call that waited across the upgrade keeps older prices, and can still be ended early.
