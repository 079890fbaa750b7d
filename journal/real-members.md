# A bench that behaves as members do

## The problem

The bench only posted, through one client for each node. A real member reads, posts and asks for the status on a connection of their own, which costs a node about three times as much.
In [the large day's trial](where-the-time-goes.md) one machine sent everything and drowned in refusals, and the surge's reads came from a script that checked nothing.

## The options

| Question | Option | Verdict |
| --- | --- | --- |
| A member | a whole `Client` each | Not built. Each has two pools and a watch on health, and hides refusals |
| | the same requests on a bare connection, with one real `Client` for each node to judge moves and pauses | **Chosen.** 0.3 to 0.7 cores at 2,000 a second, and 1.1 to 1.8 at 10,000 |
| Checking across machines | each part has accounts of its own, as before | That is not one population |
| | each writes down every change and read, for a check afterwards | Not built. About 500 MB for the large day, by an estimate |
| | each reads all parts' transactions from the final blocks | **Chosen.** Every read is checked as it comes, and a record has only counts. A part must download every block |

## The figures of 0.5.0

[scenarios/quick](../scenarios/quick) ran the nodes of 0.5.0 and of e13dc598 in turn, three times each, under the bench of e13dc598. That commit has the held post, and no other work on speed.
**The machine was busy:** four trials ran at once on cores of their own, on an AMD EPYC without AVX-512 IFMA that had other tenants. No check failed in any run.

| Trial | Figure | 0.5.0 | e13dc598 |
| --- | --- | --- | --- |
| `day` | p99, s | 2.90, 2.55, 2.39 | 2.43, 2.44, 2.39 |
| | worst 10 s | 3.23, 2.66, 2.50 | 2.56, 2.57, 2.51 |
| `slow-entrance` | p99 of all, s | 24.3, 5.9, 5.1 | **41.9, 36.0, 24.9** |
| | of the slow node's senders | 18.1, 6.3, 5.8 | 17.9, 14.0, 7.9 |
| `lone` | the node's µs for each | 469, 490, 528 | 270, 269, 191 |
| | p99, s | 0.42, 3.98, 1.86 | 0.35, 0.34, 0.33 |
| `lone-peak` | final a second, of 10,000 | 1,066, 936, 706 † | 4,458 †, 5,358 †, 9,576 |
| `reads` | reads a second, of 25,000 | 9,700, 15,900, 18,100 † | 13,800, 13,100, 18,300 |
| | payments a second, of 2,000 | 133, 4, 22 † | all, with a p99 of 4 to 9 s |
| `full-blocks` | final a second; the admitted's p99, s | 5,700; 4.6, 4.8, 5.1 | 5,700; 5.0, 5.0, 4.9 |
| `peak` | thousands final a second | 53, 61, 67 ‡ | 60, 65, 67 ‡ |

† All 16,000 connections were held by members who waited for the node, so later ones queued or gave up.
‡ The bench was the limit: on 7 cores it offered about 150,000 a second and not 300,000. That still overloaded the node, but the waits mean nothing.

On another machine, with IFMA and a load of 20 to 90, 0.5.0 took 247 to 330 µs in `lone` and carried 1,200 to 2,800 a second in `lone-peak`.
With all nodes on five cores, `voters` had a p99 of 2.43 s, `slow-voter` 3.55, and `slow-entrance` 19.6 and 25.3.

Why `slow-entrance` is worse at e13dc598 has not been traced. Its admitted senders had a p99 of 3.9 to 6.7 s, so the long waits are those of senders who were refused.

## Wrong guesses

- A member who found no connection free was first made to wait for one in every scenario. A node that had collapsed then took two minutes to drain a load of 30 s. Now one who would give up at a refusal gives up there too, and is counted.
- The first test of leaving a paused node passed when members never left, because the pause ended with the load.
