# When trustees decrypt nothing

## The problem

Totals hide a vote only among other votes that the board does not know. A board could close a ballot after one vote ([F3260](bugs/board-closes-after-one-secret-vote.md)), or replace the others with votes by keys that it gave
([F3261](bugs/board-replaces-keys-and-reads-a-vote.md), [F3262](bugs/board-votes-for-unclaimed-members.md)).

## Where the rule lies

A trustee's shares are public once they are sent, whether or not the contract takes them. So the rule lies in the trustee's own program, and holds under rules 6 too. There is no option to pass it, since the board could ask for that.

## How many

None of these was measured. They are judged by the smallest cases.

| Least votes by members' own keys | Fault |
| --- | --- |
| the ballot's quorum alone | the board sets it |
| 3 | in a large cooperative, two officers who are members could read a third vote |
| 10 | a cooperative of 12 would need nearly all |
| half of the roll, up to 10 | a cooperative of 20 would need 10, which is above a usual turnout |
| **a quarter of the roll, from 3 to 10** | chosen. Nine officers who are members could still read a tenth vote, if they also close the ballot in time |

The first version asked for all votes by own keys on a roll of under 3. Then one member's new key would have denied a cooperative of three every secret result.
The second asked for a majority of own keys once all had voted. A test then showed that two lost phones among four members [ended all secret ballots](bugs/lost-phones-end-all-secret-ballots.md). Now a ballot in which all have voted is not withheld. The older stop at half of the votes still applies, and there the trustees can ask each member.

## Which keys are the board's

An account keeps its address through `replace-key`, so the contract must ask the ledger.

| Option | Verdict |
| --- | --- |
| A new mark on each key that the board gave | exact, but blind to every replacement before rules 7 |
| **Whether the board has ever approved a replacement for the account** | chosen. Accounts have recorded that since rules 5. It also counts a replacement to which the member objected, which errs towards a refusal |

A board that claims accounts with the links which it printed looks like the members. No record of the chain can tell them apart. Keys that it puts in the register before the record date [count as members' own too](bugs/board-rekeys-before-opening-and-reads-a-vote.md). The result does not yet say how many accounts were claimed just before the vote.
