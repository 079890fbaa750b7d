# F2026: an approval's dry run checks nothing

**Found by** an independent, model-run test of the commands and the console.

**How it showed.** `approve --dry-run` of a dividend that the treasury could no longer pay printed its rows and succeeded.

**Cause.** It only showed the proposal.

**Fix.** For an officer, it now also makes the checks and the trial that come before the sending.

**Test.** [`treasury/approvals_dry_run_checks_nothing`](../../tests/regression/cases/treasury/approvals_dry_run_checks_nothing.py).
