# F143: read of a contract with no collection

**Found by** an independent, model-run test of the core.

**How it showed.** `at` on a contract that has no collection found nothing, where it should fail.

**Cause.** The build left out an empty list of collections, since the SDK of 0.1.0 leaves no records either. A module with no list is not checked.

**Fix.** The SDK now leaves a mark in the survey's module, and with that an empty list is written too.

**Test.** `compiled_reads_of_a_contract_that_has_no_collection_fail_the_call` in `crates/devkit/tests/mistakes.rs`.

**Cost.** 19 bytes in such a module.
