# What an approval rests on

## The record date

Officers read a dividend's rows under its proposal's id. Three faults gave that id other rows: a lapse, a revocation, and a wait in line.

Putting the revision into the id was the obvious fix. It would have undone stored revocations, and would not help an officer who
approves by running the proposer's command. So the id stays, and has one record date for good:

- A proposal that lapses keeps its snapshot. A stopped dividend that is paid again therefore pays the same members.
- A revoked one keeps only its revision, and can be made again while the register still has that. Keeping the snapshot would be wrong
  here, since a board that revokes in order to correct the register would then pay the old rows.
- No approval counts for a record date that is later than the revision in its basis. This replaced the check that the register had
  grown by at most 1%.

It costs a new id after a revocation, and a snapshot for each lapsed proposal until it is revoked or the officers change.

## Cancels

A cancel undoes its call's writes, so the contracts saw only a count. Under rules 5 the ledger also keeps what the last 64 were.
Two ways to hand that over failed on paper. A new host function would keep the modules from deploying under rules 4, and the
contract's storage is locked while a payout runs. So the records lie among the chain's facts, which a call pins anyway, and a
contract reads them by a reserved key. Under rules 4 it finds none, and lapses everything as before.

A stop has no record on purpose. A board that stops a payout because a key is lost does not want the next one in line to begin.

A derived decoder and a second encoder for this first added 11 KB to the register. That is three units a call, and 0.1.0's chunks
then ran out of the 400 that they prepay. With the SDK's own encoder and a decoder by hand, the register has grown by 4 KB.

## The model

After each step it compares the fates of proposals, and a simulated approval, with its own. With the modules of 0.4.0 under rules 4,
stories break each of `SignedForItsMembers`, `OneRecordDate`, `OutlastsOthersCancels`, `CoinsAreSetAside` and `VotesEndWithdrawal`.
