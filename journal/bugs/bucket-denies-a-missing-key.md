# F2552: no backup begins in a bucket that denies missing objects

**Found by** an independent, model-run test.

**Cause.** Some services answer 403 for an object that does not exist. The node took that for a fault of the whole place.

**Fix.** After a denial, a listing says whether the object exists. A key that may list but not get is still told so, because the place counts as answering only if some request for an object succeeds.

**Test.** [`backup/bucket_denies_a_missing_key`](../../tests/regression/cases/backup/bucket_denies_a_missing_key.py).
