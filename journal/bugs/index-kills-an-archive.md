# F870: the index by account kills an archive

[F810](larger-events-stop-an-upgrade.md) left this as a suspicion. Release 0.3.0 dies on the same home.

**How it showed.** A home of 0.2.0 had five blocks in a row with 5.4 million events each. Started as an archive with 2 GiB, the node died of a failed allocation within 15 s, at each of three starts. It lived if it was no archive. With 8 GiB it peaked at 2.4 GB and listed all 30,000 calls, so no entry was lost. A home with half as many calls did not show the bug.

**Cause.** The index held up to four decoded outcomes: the stored one of the block that it ran, the one that the run made, and two that it had read ahead. It also took no part in the permit by which requests decode one block at a time.

**Fix.** The index reads under that permit. It keeps only a hash of an outcome of over 64 MiB, reads no further until that block has run, and holds the permit for the run. Lookups that need a block from the disk wait meanwhile, which was not timed.

**Tests.** `tests/regression/run F870` fails without the fix, and checks that the history has every call. With 2 GiB the node now peaks at 1.6 GB, and at 1.7 GB under a stream of lookups. That is one run each, on a busy machine. The three changes were not measured apart.

## A payout's rows

An archive of 25 million members had reached 13 GB after a large list. The index gathered a payout's rows in a map with a vector for each payee, and then handed all of them to the tree at once. It now makes them one by one from the sorted credits, and enters 65,536 at a time.

| Payees | Peak before | Peak after |
| --- | --- | --- |
| 4 million, in three runs | 3.1 GB | 0.65 to 0.66 GB |
| 12 million, in one run | not measured | 1.6 GB |

The ignored test `weigh_a_payout` gives these, for the index alone. The two changes were not measured apart. At the earlier rate, 12 million payees would take over 9 GB, which would explain most of the 13 GB. That archive was not run again. About 120 bytes a payee remain, because a block's rows stay in memory until the block is saved.
