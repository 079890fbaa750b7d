# F1120: a former archive kept its index by account for good

**Found by** an independent, model-run test of storage and resources.

**How it showed.** After `chain.archive` was turned off, 16.4 of the 19.3 MB left were in `data/accounts`.

**Cause.** A node that is no archive never opened that folder, and never deleted it.

**Fix.** Its start deletes the folder.

**Test.** The case `backup/former_archive_keeps_its_index`, which fails on 0.4.0.

**Cost.** Turning `chain.archive` on again makes the index anew.
