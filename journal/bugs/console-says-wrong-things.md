# F110: the console said wrong things

**Found by** an independent, model-run test of the web console.

**How it showed.** It said wrong things of a past dividend, a vote, a follower's producers, an estimate, a top-up, a block, a cancel and a rate, and left a forgotten key readable.

**Cause.** Separate faults, each with its fix below.

**Fix.**

| It | Now |
| --- | --- |
| looked an id up as whoever has it now | searches the dividend's rows if that member had another id then, or none |
| called all producers healthy on a follower in a halt | says `unknown`, as the node does |
| said "about" where effort ends steps early | says "at least" |
| showed what a call was signed with | shows what it has prepaid, with top-ups |
| said that a vote does not count beside the same choice counted | leaves the failure out |
| said that a vote may be waiting only before the first | says so of a change too |
| doubted a lost vote for good | stops at a later final vote, or the tally |
| never revoked a new key's `blob:` address | does so after 5 s, or when the form goes |
| judged a block by a status that was up to 1 s old | asks the node |
| called a cancel or a vote on its way while the node was down | says that it seems not to have been sent |
| divided a block's transactions by one slot | divides by the time since the block before |
| read `12,5` as 125, and a block's hash as a transaction | refuses the first, and says that blocks are found by height |

**Test.** `web/test/answers.test.ts` and `voting.test.ts`, and `tests/regression/run F110`.

**Cost.** The search of a dividend reads all its rows, so above 5,000 members it waits for a press.
