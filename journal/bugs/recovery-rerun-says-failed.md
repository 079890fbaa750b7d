# F272: the rerun of a recovery said that it had failed

**Found by** an independent, model-run test of the latest fixes.

**How it showed.** During a tally, the last `approve` of a recovery timed out. Its rerun ended with "it failed", though the money had moved.

**Cause.** The first command's call to the ballots still waited, so the rerun sent another, which found nothing left to pay.

**Fix.** That failure means that the recovery is paid, and is reported so. Looking for the waiting call would miss one that no block holds yet, or another officer's.

**Test.** `the_rerun_of_a_recovery_that_waits_behind_a_tally_says_that_it_is_done` in `crates/cli/tests/nodes/treasury/reruns.rs`, and `tests/regression/run F272`.

**Cost.** The spare call's fee.
