# F251: a lone producer lacked a payment that its follower had called final

**Found by** an independent, model-run test of the cluster under load.

**How it showed.** With syncs of 0.4 s, `transfer` through a follower printed "final", and `balance` at the only producer then showed nothing. With syncs of 8 s it met `max_age_ms=0` without the payment for 7.9 s.

**Cause.** The only producer took its age to be 0 at all times. But it feeds a certificate to its followers before it has saved and indexed the block.

**Wrong guess.** Keeping the age of 0 while no vote is outstanding. The API hears of a vote later than a follower may hear of its certificate, and the index lags too. Only a claim that names a time is safe from both.

**Fix.** That special case is gone. The only producer dates its knowledge as every other does: it stands still while a vote of its own is for a block that it has not reached. It renews the date every 50 ms.

**Reads that name no age** still lacked the block, unmarked, since any node feeds a certificate before it shows the block. Feeding later would add a sync and an index to every level of the tree.
So a node notes the last blocks that it has passed on, and publishes that before the certificate leaves. Such a read waits for them, and after a second is marked stale.
A test that raced a follower's stream against its producer passed without this fix, since the producer won every race, and was dropped. The script slows the disk.

**Cost.** A client's first read at a lone producer waits up to 100 ms, or for the sync under way. One whose disk takes longer than the window answers 503. At a node that feeds followers, a read with no `max_age_ms` waits for the block that is being saved.

**Test.** `the_only_producer_claims_no_time…` in `crates/sim/tests/cluster/freshness.rs`, and `tests/regression/run F251`.
