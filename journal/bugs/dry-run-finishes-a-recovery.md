# F350: `approve --dry-run` sends a call

**Found by** an independent, model-run test of the changes to the treasury.

**How it showed.** The last `approve` of a recovery timed out behind a tally. A dry run of it then sent a call to the ballots, and paid its fee.

**Cause.** `approve` finishes a recovery that the register has made and the ballots have not. That path never asked whether it was a dry run.

**Fix.** A dry run prints the action and sends nothing. The other paths for a proposal that is done only read.

**Test.** `a_dry_run_does_not_finish_a_recovery` in `crates/cli/tests/nodes/treasury/boards.rs`, and `tests/regression/run F350`.

**Cost.** None.
