# F1268: an outage is called damage

**Found by** an independent, model-run test of backups.

**How it showed.** After a bucket had been down for 65 s, `restore --partial` succeeded at block 64 of 154.

**Cause.** The request that was to tell an outage from a bad object waited for the outage to end, and the object was not tried again.

**Fix.** Once the place answers, the object is tried again. It is unreadable only if it fails three times in a row, each time just before the place answers another request.

**Test.** `tests/regression/run backup/outage_is_called_damage`.

**Cost, and what is left.** Six more requests for each unreadable object.
