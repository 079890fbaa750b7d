# What the fixes since 0.4.0 cost

Each bug's file says what its fix costs by design. This entry has what was timed.

## After the first fixes

Release 0.4.0 (e834ca3f) and commit af4af293 ran in turn, three times each, on a 32-core AMD EPYC that ran nothing else. That commit has rules 5, and the first fixes of the engine's memory,
the index, recovery, backups, approvals and payments. The method is `scenarios/compare` with `quick` and `peak`.

| Figure | 0.4.0 | af4af293 |
| --- | --- | --- |
| Loading 400,000 members, in s | 25.6, 25.3, 25.5 | 25.4, 25.2, 26.1 |
| A dry run of their dividend, in s | 2.5, 2.6, 2.3 | 2.7, 2.5, 3.2 |
| The dividend, in s | 1.5, 1.5, 1.4 | 1.8, 1.5, 1.8 |
| Its export, in s | 2.4, 2.7, 2.2 | 3.0, 2.4, 3.1 |
| A killed producer is ready again, in s | 0.9, 0.9, 1.0 | **1.8, 1.5, 1.7** |
| Transfers a second at one producer's peak | 96,258, 91,809, 93,780 | 98,247, 100,964, 88,193 |

The restart is slower in every run, by about 0.8 s. Its cause has not been traced. The dividend took one more block of 300 ms in two runs. The other ranges overlap.

Not timed: dividend day, a continuous backup's check of each state, the header that forbids caching, blocks with very large outcomes, and `pay` and `bank export` at 400,000 members.

## With the fixes of keys, callees and bank runs

`scenarios/compare BINARY members.csv quick` ran alternately, three times for each commit, on 32 cores. The figures that are not listed overlapped.

| Seconds | e834ca3f | dd0fd099 |
| --- | --- | --- |
| A dividend's dry run | 2.17, 2.01, 2.04 | 2.55, 2.34, 2.32 |
| A killed producer is ready again | 0.86, 0.81, 0.77 | 1.71, 1.58, 1.67 |
| The whole run | 51.3, 51.2, 51.1 | 52.0, 52.5, 52.1 |

Neither cause has been traced.

## With the fixes of branches, salvage and relayed calls

The same method gave these figures.

| Seconds | e834ca3f | 29ab1b2c |
| --- | --- | --- |
| A killed producer is ready again | 0.85, 0.86, 0.84 | 1.65, 1.62, 1.82 |
| The whole run | 53.0, 52.6, 52.6 | 54.3, 52.6, 54.6 |

## Just before the release

`scenarios/compare` ran `day`, `peak` and `quick` alternately, three times for each commit, on a 32-core AMD EPYC that ran nothing else. A few fixes of refunds, sheets and recovery came after e346bcf4.

| Figure | e834ca3f | e346bcf4 |
| --- | --- | --- |
| Dividend day's p99, in ms | 2,143, 2,120, 2,116 | 2,123, 2,129, 2,150 |
| Its worst 10 s | 2,436, 2,237, 2,186 | 2,229, 2,230, 2,354 |
| Transfers a second at one producer's peak | 89,992, 83,757, 92,710 | 85,888, 88,719, **73,459** |
| Their p99, in ms | 2,635, 2,741, 2,679 | 2,779, 2,742, 3,068 |
| Loading 400,000 members, in s | 26.0, 26.0, 25.6 | 26.2, 25.8, 28.0 |
| A dry run of their dividend | 2.87, 2.43, 2.72 | **3.64, 2.98, 3.61** |
| The dividend | 1.45, 1.18, 1.16 | 1.47, 2.10, 1.42 |
| A node's processor time in `quick` | 12.2, 10.9, 10.1 | **13.7, 12.3, 14.8** |
| A killed producer is ready again | 1.26, 0.91, 1.02 | 1.15, 0.85, 1.31 |

Dividend day is unchanged. The dry run takes a third longer, and the nodes a quarter more processor time, which has not been traced. The third run of e346bcf4 waited ten times as long for its host's processors, which may explain its peak.

The slower restarts in the tables above were the script's mistake. It started the producer again with another folder of marks, so that had to recover from its peers first.

## Costs that were reasoned, and not timed

| Fix | Cost |
| --- | --- |
| Offers of later blocks | A restore that catches up across a change waits 4 to 16 s more |
| Spare pieces | Adding a producer while another is down may first fetch spares of all history, which stay |
| An archive that cannot prove its branch | It is out of service for up to 64 blocks, not 20 s |
| Followers that feed nobody | A newcomer that cannot reach a sound follower for 10 s can take its place |
| Voters that are catching up | Every fourth block waits for them |
| No unverified receipts | The first request waits while the chain is run again. Without the earlier blocks, a receipt is refused although it is probably right |
| An index that cannot be made again | It is saved every 64 blocks, not 1,024 |
| Slow buckets | Parcels begin at 256 KiB, so a fast link needs five more to reach 8 MiB |
| Cancels | The ledger keeps a few hundred bytes for each cancelled running call, for good |
| Payments without a name | Finding the end of a series takes up to 70 reads |
| Marks of the chain in a backup's names | Each object's name is 16 characters longer. A damaged parcel of given-up blocks stays until the operator deletes it |
| Entries of given-up blocks | An archive keeps about one more file of 256 MiB for each gap |
| Refunds in doubt | They take one more command by an officer, also after two moves of their member, and one of them fails a whole batch of returns |
| Ids with decimals | A list that has one searches the whole register |
| A round robin with few sound nodes | The TypeScript client sends up to 8 copies, not 3 |
| No jump without proof after `--trust-disk` | If nobody can show such a producer's last block, its data must be moved aside by hand |
| A leaver's id in a list | The command reads the pending proposals, and the whole register if an import is pending |
