# F65: the fifth follower of four producers never synced

**Found by** an independent, model-run test of situations from public reports.

**How it showed.** With default settings and no advertised addresses, four followers were fed, and the fifth said only "connecting".

**Cause.** The producers share three places, rounded up, and count on followers to feed the rest. One that cannot be dialled feeds nobody.

**Fix.** For such followers the producers have 16 places between them, and at most `max_followers` each. A follower that meets only full nodes for
10 s says so, with the remedy, in its log and its health.

**Test.** `four_producers_feed_twelve_followers_that_cannot_be_dialled_and_the_next_knows_what_it_lacks` in `sim/tests/cluster/followers.rs` fails
without the places. The script passes.

**Cost.** Each of four producers may send its blocks to three followers, and not one.
