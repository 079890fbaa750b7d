# Elections

A ballot had at most 16 choices, weighed only by shares, and printed sums with no result. Most cooperatives vote by member, need a quorum, and elect several of many candidates.

**The rules are a new action, and the old records stay.** Adding fields to `Question` would have changed the bytes of calls that wait at the upgrade, and of every stored ballot. So `OpenWith` carries the rules,
and a view `details` gives them with the result. Ballots of earlier releases get a result from their stored sums.

**Candidates are uploaded under a Merkle root,** as a list's rows are. 2,000 names of 128 bytes fit no call. Each chunk of ten is checked for names that look alike, so the opening has no loop. Keeping
only a hash on the chain was rejected without a trial: a voter's browser would have had to trust a file from elsewhere.

**An abstention is a vote with no marks.** It needs no choice of its own, so every ballot has it, and it can never win.

**Ties are stated and not broken.** Bylaws differ, and the order of the file would be an unfair rule.

**A ballot can be withdrawn only while it takes votes.** Votes are public, so a later withdrawal would let a board undo a result. A board can still withdraw one that it sees itself losing, but that stays on record.

| At 3,000 voters and 2,000 candidates | A vote | The tally |
| --- | --- | --- |
| one seat | 96 units | 20,717 |
| 100 seats, all marked | 136 | 128,751 |

The first tally read each vote's first byte, and then the whole vote if it listed its marks. That ran out of 26,000 units for one seat, and abstentions would have doubled what a plain ballot must prepay. Now a plain
ballot reads only the byte, in which an abstention has its own value, and an election reads each vote once. The first guess for a mark was 0.08 units, and it costs 0.36.
