# F153: audit fails on an early top-up

**Found by** an independent, model-run test of the upgrade and the engine.

**How it showed.** A top-up between a call's parking and its start in one block made `audit` fail a good chain for ever.

**Cause.** The audit applied top-ups only to calls that it already followed, and so ran this one again with too few units.

**Fix.** It applies the block's earlier top-ups too.

**Test.** `and_be_topped_up_meanwhile` in `crates/audit/tests/audit/alarms.rs`, which also plants the real fault.

**Cost.** None.
