# F137: rerun denies a paid dividend

An independent, model-run test of the operators' and officers' tools found it.

**How it shows.** The rerun of a paid dividend fails with "too few coins" if the officer cannot prepay it again, and does not say that it was paid.

**Cause, as far as known.** `pay` in `crates/cli/src/commands/treasury/desk.rs` signs a new call without reading the fund's `payment` view.

**Test.** `known-bugs/cases/operators/rerun_denies_paid_dividend.py`, which `known-bugs/run F137` runs.

It is open, as there has been no time to try a fix.
