# F143: read of a contract with no collection

An independent, model-run test of the core found it.

**How it shows.** `at` on a contract that has no collection finds nothing, where it should fail.

**Cause, as far as known.** The tester traced it to `crates/devkit/src/build.rs`.

**Test.** It has none yet.

It is open, as there has been no time to try a fix.
