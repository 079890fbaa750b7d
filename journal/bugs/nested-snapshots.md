# F41: nested snapshots stopped the serving of blocks

**Found by** an independent, model-run test of the ledger and the state.

**How it showed.** For 60 coins a contract kept its own storage as a snapshot 3.6 million times. When a wiped producer asked for that state,
every producer stopped serving blocks for minutes. One that had been down for 5 s could not come back, and finality stopped.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| The estimate of a state's size followed 4,096 paths to their ends | It gives up after 32,768 chunks or 128 MiB, and gives the size of the packs |
| One thread read blocks and state for all peers | State has a thread of its own, and followers take separate turns at it |
| A sync took a round trip for each level | Past 64 levels it asks for what lies below too, one such request at a time |
| A sync held every chunk of its path in memory | Past 64 levels it holds none. If its root then moves, it reads its disk again |

A peer cannot know which chunks below the asker lacks. Breadth first would fill each reply with a large tree that every level shares. So it
goes by the distance from the parent in its packs. Pruning and dropping were already linear and without recursion.

**Tests.** `serving::snapshots_that_hold_snapshots_do_not_take_a_round_trip_each` in the simulator, and `deep` in the state's tests. The first,
`an_estimate_gives_up_on_paths_that_all_go_to_the_bottom` and `a_deep_state_that_was_left_half_fetched_is_not_taken_for_whole` each failed with
its part of the fix taken out. No test shows the separate thread, or the memory.

**What it broke on the way.** Blocks then overtook the offer of a state. An empty node that had run a few of them stopped counting as empty, and
fetched every block where it had synced before. Letting it count as empty for longer did not do: the blocks filled a thin link, and after a
restart it was not empty. So it takes no blocks for up to 3 s while it waits for an offer.

**Cost.** One thread, and a field in the request for chunks. In a deep state a peer may send chunks that the node has.

**Left.** The order of the packs is a guess at what is lacking: a contract that spreads its levels out can make a reply carry fewer of them.
Side branches of a deep path still wait in memory.
