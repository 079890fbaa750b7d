# Going on when a third of the producers are gone

A change needs a final block, so a chain that had lost a third of its keys could never remove them. [The manual](../docs/tasks/recovery.md) says what operators do now,
and [consensus.md](../docs/internals/old-data.md#chains-of-earlier-releases) has the rules. This is why they are as they are. The options that lost were only reasoned about, and not built.

## One round of signatures

The first design had two rounds. Each producer signed its locks, someone chose a base block, and each then signed that base and the new committee.

The second round is not needed if the first signature names the committee. Two majorities share a signer, so only one committee can get its pledges. Different majorities may show
different locks, but each covers every confirmed block, and the new committee's ordinary votes settle the rest. So the hash that operators compare is the committee's, and they can
compare it before anyone signs. The same hash serves a light client as a recent starting point.

The price is that a signer is bound to one set of leavers. If operators sign different sets and none has a majority, the chain is stuck. That is why `sign` demands the hash that `plan` printed.

## Smaller choices

| Choice | Instead of | Because |
| --- | --- | --- |
| Both locks carry on | going on from the highest anchor | A majority goes on confirming blocks for as long as operators take to decide, and payouts land in them. |
| A restart takes the next epoch's number, even if a change may have become final with it | skipping a number | A majority that has not asked for that epoch shows that it can never begin. A node that knows the overruled change is shown the restart, and stops. |
| A majority of the last committee signs | a majority of every pending committee | Neighbouring committees differ by one seat, so one majority meets the quorums of both. |
| The restart's block can also start the epoch before it | waiting for that epoch's first block | With a site lost in mid-handover, that block may never come. |
| The pledge is kept beside the key | keeping it in the vote record | A signer that lost its disk would otherwise recover, and vote again in the old epoch. |
| A node stops at a restart that it has not accepted | only logging it | Its chain has ended, and its operator must act in any case. |

## What the simulator found

The model check checks safety only, and passed from the start. Of the first 43 simulated runs, 22 failed.

| Bug | Fix |
| --- | --- |
| A producer that had pledged was ready at once after a start, though the restarted chain had gone on. | It is never ready. |
| Three of five confirmed blocks and made none final. Three producers recover after every start, and a recovery waited for a final block of the new epoch. | The pledged locks stand in for that block. |
| A newcomer that had not voted yet had no record, so stopping it to sign made its disk look empty. | It saves a record when it gets its seat. |
| A newcomer with an empty disk could not go on with `--trust-disk`, because those who had pledged were silent. | They reply, and say that they cannot lead. |
| A node that knew an overruled change took the restart's messages for malformed, and was never told why. | A status says whether its last handover is a restart. |

## A pledge that cannot be written (F800, F801)

In a trial, `sign` with `--out` in a missing folder printed only a file error, but had already ended the producer's voting. `plan` never looked at the saved pledge, and always said that nothing was signed.
The two writes cannot be swapped, because a crash between them would leave a valid pledge of a producer that still votes (only reasoned). So `sign` first writes and removes a file of as many zeros.
If the real write fails all the same, the error says that the producer is bound, and that signing again gives the pledge.

## What was checked

These searches of the real state machine found no fork and no double vote. Those who are left out go on voting. Among five, liars that lead no round stand in for them, which costs less.

| Restart | With | Stages |
| --- | --- | ---: |
| 3 producers to 2 | a crash at any moment | 3,368 |
| 3 to 2 | an empty or copied disk at any moment | 2,956 each |
| 5 to 3 | any delivery and any rounds | 16,404 |
| 5 to 3 | one signer's disk copied, up to 15 things signed | 6,138 |
| 5 to 3 | a wiped disk, with blocks only in the new epoch | 1,744 |
| 2 to 3, and then to 2 | a handover under way | 8,917 |
| 5 to 4 | a signer that lies, and hides its locks | 60,865 |

Another search tries every pair of rival restarts among 3 to 5 producers, before and after a change, in every order of signing. Two searches did not finish: a copied disk among five with no bound, and a lying signer that also leads.
A crash among five was not searched.

`crates/consensus/plant.sh` has nine plants for the six rules, and each is caught. Six give conflicting confirmed blocks, and two give two chains. The ninth lets a producer pledge to end an epoch that it has asked to leave.
The search has one committee for each epoch, so it checks that rule itself and cannot show the fork. Removing only the adoption of the pledged locks is not caught, since honest leaders build on the pledged block anyway. The plant drops those locks altogether.

Seeds 4,000,000 to 4,002,999 pass, and so do two with 60 producers. Of the 3,000, 944 restarted with a computation live, 334 in place of a decided change, and 474 in an epoch that had no block.
In 141 a change overtook a pledge, and in 1,040 a disk was wiped afterwards. None has a liar or a second restart.

`scenarios/changes` ran once on real nodes, on a busy machine: 7 producers, 2 s blocks, 500 transactions a second, and a payout to 240,000. Three producers were killed in mid-payout.
Blocks were final 7.3 s after the last acceptance, the nodes' start included. The longest gap between blocks was 36.5 s, and all 240,000 balances were right.
