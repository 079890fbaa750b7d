# F1085: some buckets never delete anything

**Found by** an independent, model-run test against outside systems.

**How it showed.** Every deletion failed on a service without the request that deletes many objects.

**Cause.** The library uses that request even for one.

**Fix.** It sends a plain DELETE.

**Test.** `tests/regression/run backup/bucket_without_bulk_delete`, which shows the bug on 0.4.0.

**Cost, and what is left.** None.
