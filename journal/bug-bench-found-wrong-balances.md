# F8: the bench found wrong balances

**Found by** the project's own records. See [hardening.md](hardening.md) and [rate-among-sixty.md](rate-among-sixty.md).

**How it showed.** Three bench runs found wrong balances, and each was blamed on the bench. In two the chain held transfers that had
been given up as refused.

**What was done.** The bench keeps the id of each transaction that it gives up, and a block that holds one is a violation of its own
(`a_block_that_holds_a_refused_transaction_is_a_violation` in `crates/testkit/src/bench/record.rs`). It also lost two excuses: it retried
`cannot_pay` 200 times, and let computations that start park ordinary calls. With 499 starting at 200 ms and at 50 ms slots, none was parked.

Four producers with `ordinary_units=900000` were then offered 40,000 transfers a second for 30 s, with no retries and no faults:

| Nodes | Final | Refused | Refused and paid | Wrong balances |
| --- | ---: | ---: | ---: | ---: |
| 96606b1, which has F69 | 392,286 | 807,214 | 0 | 0 |
| with F69 fixed | 390,816 | 808,134 | 0 | 0 |

**Was F69 the cause?** Overload alone does not bring it about. F69 needs a list in which some transaction is refused for good, or 128 MiB of
unread replies. The bench's lists have the first only when they are sent again, and it reads every reply. A list that is sent again to a second
node is also the case that 1eb81e7 mended in the bench, which is the likelier cause of those two runs. Neither is shown: they were among 60
machines, and their records are gone. The third run is still unexplained.
