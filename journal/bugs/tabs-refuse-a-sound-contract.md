# F207: tabs refuse a sound contract

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** `contract build` refused a constant that was aligned with tabs, or had a Chinese name.

**Cause.** The compiler counts columns as it shows them, and the parser counts characters.

**Fix.** The survey converts the one to the other.

**Test.** `compiled_collections_with_one_prefix_are_refused_and_named` in `crates/devkit/tests/mistakes.rs`, and `tests/regression/run F207`.

**Cost.** None.

**Since then** the check reads [records after linking](../collection-records.md), and follows no rules of the compiler by hand. That ends this bug.
