# W5: promise check's excuses

**Found by** the project's own records.

**How it showed.** The promise check excused `cannot_pay` for a funded key, a snapshot's double votes and gaps in a doomed node's history. It covered no liars, overload, upgrade, full disk or wrong clock.

**Fixed.** Each of these is caught when planted in a good record:

| Bug | Planted as |
| --- | --- |
| a refused transaction that lands | `a_busy_node_that_pays`, `a_list_that_is_refused_whole_and_paid` |
| a false `pending` | `a_final_transfer_that_is_still_in_the_pool`, `a_pending_transfer_that_the_node_has_dropped` |
| `cannot_pay` for a funded key | `a_rich_sender_told_that_it_cannot_pay`, `a_funded_key_called_poor`, `a_key_called_poor_just_after_its_funding` |

There are two more kinds of fault, `wrong clock` and `failed writes`, which CI does not deal. A run of 70 s had six of each among six kills, and broke none of the 52 checks.
Nor did 40 s of overload among kills and pauses, with `--rate 1000 --setting chain.pool_bytes=100000`, in which 2,948 transactions were only ever refused.

**What is left.**

- A snapshot's double votes are excused for that one producer, among an odd number, up to the height that it forgot. They are F2, and the excuse must stay for as long as it does.
- A doomed node may not know a transaction between its restart and its next status. It can sync a state and fill the gap in that time, so no client can tell where its history began.
- There was no time for upgrades, which need a model of each older set of rules. A client cannot make a node lie, so liars are left to the simulator.
