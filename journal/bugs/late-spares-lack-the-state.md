# F831: a newcomer's further sources no longer had the state

**Found by** [the short large day](../large-day.md#the-short-day) on ordinary links.

**How it showed.** A follower in a long fetch looked for 40 spares. It had 21 links after 100 s, and still fetched 1.4 MB a second, against 1.15 with six. Only about five of the links carried state.

**Cause.** A busy node replaces a checkpoint within seconds, unless somebody is fetching it. So a spare that is found later cannot have the state that the follower began with. The test of that search had counted links, and not bytes.

| Option | Outcome |
| --- | --- |
| Serve any chunk, of whichever state | Only reasoned. Uniform load changes nearly every chunk of the accounts, so those would still come from the first few sources. |
| Turn to a later state once most sources refuse this one | Only reasoned. It throws work away, and needs a bound against liars. |
| **Send the replies on the batch lane, which already widens to 24 connections** | Chosen. The search for more spares is deleted. |

**What that broke.** On a thin line the upstream's new blocks then waited behind the replies. The follower left it for lagging, and lost what it was sending, which cost a third of the rate in the simulator.
A follower that is itself 3 blocks behind now stays.

**Test.** `thin::a_follower_fetches_a_state_faster_than_one_lossy_connection_to_each_source_carries`, which fails without the fix.
