# F1632: hidden producers outrun the search

**Found by** an independent, model-run test of the fixes of restores beside followers.

**How it showed.** Producers that followers cannot dial go on while the search for followers is still under way.

Only producer 0 is open to followers. A line of them, each the seed of the next, ends in an archive. All but
the archive lose their disks, and all run before the producers are restored together. Word of the search takes
up to a turn for each level, and only producer 0 sees the new nodes, so only its wait begins again. The other
three go on after their first two turns, and are a final quorum.

With --control every producer is open.

**Cause.** Only that producer's wait begins again with each new node.

**Fix.** The certificate no longer waits to be asked for. A follower that gets one dials its seeds at once, and producers pass it to each other. See [offers](../offers.md).

**Test.** [`recovery/hidden_producers_outrun_the_search`](../../tests/regression/cases/recovery/hidden_producers_outrun_the_search.py). In the simulator, `an_offer_passes_along_a_line_of_followers_that_can_dial_only_their_seeds`.
