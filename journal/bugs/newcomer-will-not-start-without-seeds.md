# F1045: a lone producer could not start after replacing its key

**Found by** an independent, model-run test of changes of the chain.

**How it showed.** With the leaver taken out of `peers.seeds`, as the manual says, it exited with "a follower needs a node to follow".

**Cause.** The check asked the genesis who the producers are.

**Fix.** Seeds are judged once the data is open, by the latest committee that it knows.

**Test.** The case `consensus/newcomer_will_not_start_without_seeds`, which fails on 0.4.0.

**Cost.** A removed founder is now a follower for this check too, and so needs a seed.
