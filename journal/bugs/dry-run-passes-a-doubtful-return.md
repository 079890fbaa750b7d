# F2323: a dry run passes a doubtful return

**Found by** an independent, model-run test of refunds in doubt.

**How it showed.** `approve --dry-run` passed 100 returns whose last was in doubt, and the approval then failed.

**Cause.** The trial ends after 5,000 units, and the fund checks each owner as it credits.

**Fix.** A trial of the fund that runs out is repeated whole if the call prepays no more than the largest order of returns. That costs a second simulation of at most 42,000 units. Checking owners before the credit would have doubled the units of every return.

**Test.** [`treasury/dry_run_passes_a_doubtful_return`](../../tests/regression/cases/treasury/dry_run_passes_a_doubtful_return.py).
