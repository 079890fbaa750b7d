# F3232: officers could not share a folder of records

**Found by** a model-run test of 0.6.0.

**How it showed.** With a login each and one folder of their group, the second officer could neither approve nor pay any dividend.

**Cause.** Records and notes always had mode 0600, and an unreadable note stopped every payout.

**Fix.** In a folder that is set up for a group, they get that group and mode 0640. An unreadable note matters only if it says that files were written for a payout which the chain lacks.

**Test.** [`bank/shared_records_lock_out_officers`](../../tests/regression/cases/bank/shared_records_lock_out_officers.py).
