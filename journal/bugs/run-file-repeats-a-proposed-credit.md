# F3303: a run's file was written again while its credit awaited approval

**Found by** a model-run test of 0.6.0.

**How it showed.** An officer deleted a mistaken file and proposed to credit its run. Another exported it again and uploaded it.

**Cause.** The export looked only for credits that were final.

**Fix.** It writes no file while any cash-out of the run has a credit that is proposed, under way or paid.

**Test.** [`treasury/run_file_repeats_a_proposed_credit`](../../tests/regression/cases/treasury/run_file_repeats_a_proposed_credit.py).
