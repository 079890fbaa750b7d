# A second reading

The code, and the test assertions that had been changed after a failure, were read by a model that had written none of them.
Figures are from a 32-core machine whose load average was between 80 and 400, with the optimised dev profile.

## Changed assertions

| Test | Verdict |
| --- | --- |
| twins: 19 convictions became at least 2 | Right: the two majorities need 10 and 11 of the 19, so only 2 must sign both. But it compared counts, and now compares who |
| flood: the double vote moved to the front | **It hid a bug.** A key's latest 24 votes were kept, so 24 votes for far rounds made it immune to conviction for ever. Those now have a space apart, and a new test convicts all 19 after such a flood |
| crash in a step: units became the fee | As strict, since the fee covers the units. It never looked at the steps, and now reads them from the blocks |
| `marrowgate_voting 1` matched between newlines | Stricter |
| checkpoints across restarts: 3 became 4 | Right: they fall in rounds 3, 5, 7 and 9, and the bug that it guards against gives none |
| a final block in every slot, now sampled in mid-slot | As strict: still exactly 20 in 20 slots, without a race at the slot's edge |
| the simulator forgets a wiped producer's lock | Weaker, and right: witnesses give back only locks behind a certificate. Double votes and conflicting blocks are still checked across a wipe |
| payout: 47 blocks became 41 to 50 | Too loose: it would pass with several blocks that took no step. The count now follows from the units charged |
| 3,000 nodes: under 10 deep became under 16 | **Loosened after a failure**, at 13. The bound is 10 again, and today's spares meet it: 6 to 8 deep on six seeds |
| requests for a place: a mesh that drops all messages became two stopped producers | **It hid a bug.** The first set-up gave 315 requests against a bound of 200. A link counted as heard from when it opened, so every 8 s the producers reconnected, claimed a majority and drew the followers back. A link must now have carried a message: 105. Both set-ups are tested, and must count at least 20 |
| records after a crash: a prefix became the synced ones, then any others in order | Weaker, and right: a scan now reads past a hole. The block log, which needs a prefix, stops at one itself, and a new test checks every damaged range exactly |
| a record's golden bytes, for the 12-byte frame | As strict. The seal and both checks were worked out again in Python, and match |
| ZIP-215 vectors: keys of small order became invalid | Right, and the unreduced scalar is now wrong for that reason alone. But no valid vector was left that needs the cofactor, so one is added |
| siege: attackers start over 1.5 s, and the test waits for their first bytes | Stricter, since it could pass with no attack. It proves only that one frame came, does not wait for the HTTP floods, and measures the first blocks before all attackers have begun |
| two tests ask a starting node for its status before they pay | As strict: they raced the node's listening socket, and the payment is still made once and must succeed |

**13,280 wrong balances in one bench run** were put down to a race in the bench, without a reproduction. The reading agrees.
`/v1/balances` takes the height from the same immutable state as the balances, where it is under the certified root, so the two
cannot differ. The race looks too narrow to hit, but the closing check was likely to be waiting on the very lock whose release
opened it. It has still not been reproduced, so a wrong balance now prints both heights.

**A pinned state outlived its block.** `/v1/balances` found a held state by height alone, so after a confirmed fork it could serve the
undone one. Checking pins against the chain is half the cure: a reader's later requests could then get the new block at the same
height. Remembering undone heights in the node would not outlast a restart, so each reply names its state root and the client compares.

## Damage in the middle of a file

A scan stopped at the first bad record. That lost every later acknowledged transaction in an inbox file, with no log line, and the
rest of the open pack.

| Option | Why not, or why |
| --- | --- |
| skip by the bad record's length | fails when the length is what is damaged |
| try the CRC at every byte | quadratic: transactions are full of numbers that look like lengths |
| stop the node | one bit would stop a producer, and a torn write looks the same |
| **seal the length to the offset** | 4 more bytes a record, and one multiplication a byte to find the next |

Reading on has a danger of its own: once a frame is lost, a user's payload can imitate a record. So the inbox checks signatures
after damage and ignores marks there, packs are checked by hash anyway, and the block log still stops, since peers have the rest.
The damaged record's own transactions are still lost from that node, now with an error in the log.

## Memory without finality

The guess was that the 15 MB gained over 5,000 blocks belonged to the unfinal blocks. Most did not. One producer's resident MB, with
50 ms blocks, 200 transfers a second and huge pages off:

| Blocks | 600 | 3,000 | 6,000 | 9,000 | 12,000 | 15,000 |
| --- | --- | --- | --- | --- | --- | --- |
| 3 of 3, final | 51 | 60 | 72 | 89 | 86 | 89 |
| 3 of 5, none final after 116 | 54 | 61 | 79 | 97 | 108 | 114 |

With finality it levels off near 88. The rest, 25 MB over 15,000 blocks, looked like 1.7 KB a block. A heap profile found 400 bytes:
see [memory.md](memory.md#without-finality).

## Floods

`cargo test -p marrowgate --test nodes siege -- --nocapture`, with the node and the attackers on the same 2 cores, 200 ms blocks and
memory capped at 1 GiB. No slot was missed under any of seven attacks, and the most resident memory after one was 460 MB.

- 300 followers asking for places made the worst block 100 ms late, against 11 with no attack. Their messages shared one queue with
  the votes. They now wait behind everything else: 46 ms against 28, in one noisy run.
- A follower relayed transactions for any stranger: 196 MB of junk reached its producer in about a second. Only followers that have
  a place may now forward. [followers.md](followers.md#floods-from-below) has the bounds on those.
- Under load, a test found that a halted node could exit with status 0 and no reason: the API noticed first that the replica had gone.

## Fuzzing

libFuzzer ran each of eight targets for 5 minutes and found nothing.

| Target | message | thaw | chunks | interface | file | log | module | transactions |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| millions of inputs | 14.7 | 13.7 | 7.6 | 6.4 | 6.3 | 2.4 | 2.2 | 1.6 |

Inputs were at most 4 KiB, so this says nothing about the bounds on size. The floods test those.
