# F240: an import leaves small transactions little slack

**Found by** the project's own test, `an_import_through_the_same_node_leaves_the_way_to_small_transactions` in `crates/sim/tests/links.rs`.

**How it showed.** Through a follower it passed with a p99 of 2,940 to 2,970 ms, where the limit is 3,000. Through a producer it is about 2,400.

**Cause.** An import keeps every window full, and a full window means a queue of 120 ms or more. A small transaction waits in one on the follower's link, in one as its producer spreads it,
and in the same again as the feed brings its block. The producer's flights took about 300 ms, against 181 for the quickest, and the follower had a block 250 ms after it was final.

**Fix.** Bulky transactions go one flight at a time while the latest flight has queued for over 60 ms.

| The p99 through a follower, in ms | Seeds | Range |
| --- | --- | --- |
| before | 8 | 2,700 to 2,940 |
| one flight at a time over 120 ms | 8 | 2,710 to 2,900 |
| counting the feed's copy in the window | 8 | 2,760 to 2,890 |
| **one flight at a time over 60 ms** | 6 | 2,570 to 2,800 |
| the same over 30 ms | 6 | 2,580 to 2,900 |

**Test.** That test, unchanged, and `bulk_goes_one_flight_at_a_time_once_it_has_queued_for_half_of_what_the_rest_may` in `mempool/window.rs`.

**Cost.** On that thin line the import is about a tenth slower.
