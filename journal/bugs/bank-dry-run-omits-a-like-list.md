# F3300: a bank payout's dry run omits a like list

**Found by** a model-run test of 0.6.0.

**How it showed.** `pay --bank --dry-run` said nothing of the same list having been paid under another id. The warning came only from the real command, which had by then paid the members in coins again.

**Cause.** A bank payout has its own report of a dry run, which did not ask for the warning.

**Fix.** It asks.

**Test.** [`treasury/bank_dry_run_omits_a_like_list`](../../tests/regression/cases/treasury/bank_dry_run_omits_a_like_list.py).
