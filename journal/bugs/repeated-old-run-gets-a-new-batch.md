# F1808: a repeated run of 0.4.0 gets a new batch

**Found by** an independent, model-run test of mixed releases.

**How it showed.** A run of 0.4.0 had an account outside SEPA. Written again after the upgrade, its file had a second batch, whose id the bank had never seen.

**Cause.** Payments outside SEPA have had a batch of their own since 0.4.0.

**Fix.** A run of 0.4.0 is written as one batch. It is marked as SEPA only if all its payments are.

**Test.** [`upgrade/repeated_old_run_gets_a_new_batch`](../../tests/regression/cases/upgrade/repeated_old_run_gets_a_new_batch.py).
