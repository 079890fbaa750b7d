# F1089: a late listing parks the backup

**Found by** an independent, model-run test against outside systems.

**How it showed.** After seven late listings the backup stood still for a minute, and blamed another writer.

**Cause.** Any latest manifest but the sender's own meant another writer, and the pause never shrank.

**Fix.** Only a later one does. The pause starts anew after 20 minutes of work.

**Test.** `tests/regression/run backup/late_listing_parks_the_backup`, which shows the bug on 0.4.0.

**Cost, and what is left.** One more request when a listing is late.
