# F261: a rerun denies a paid withdrawal

**Found by** an independent, model-run test of the clients and the treasury.

**How it shows.** Without `--id`, the rerun of a timed-out `treasury withdraw` says "NOT done yet" of a withdrawal that another officer has since completed. Starting again pays twice.

**Cause, as far as known.** `crates/cli/src/commands/treasury/pay.rs` prints the old call's output, and never asks the fund about the order.

**Test.** `known-bugs/run F261`.

It is open, as there has been no time to try a fix.
