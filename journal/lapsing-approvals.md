# What an approval is given on

Three approvals of a dividend waited behind another payout, an import removed 1,000 members, and the
dividend paid the new register. The revision was part of the proposal, but the contract filled it in when
the call *ran*. Likewise a cancel undid only the last approval, so one officer could pay what had just
been stopped, and an amendment named no revision at all. In each, the officer's signature covered less
than what they had looked at.

## The basis

An approval now names the register's revision, the officers' term and the contract's count of cancels.
The ledger keeps that count, since a cancelled call leaves no write. I built only the chosen rows.

| Where the basis goes | Verdict |
| --- | --- |
| in the proposal's hash | proposals pending at the upgrade would get new ids, and lapsed ones would pile up |
| in a changed input of `propose` | waiting calls and users' scripts would no longer decode |
| in new methods, and beside the recorded approvers | chosen |

Calls of the old methods need one too, because they are the ones waiting at the upgrade. They get the
basis on which a block first held them: the register records when it last changed, and the ledger pins the
count of cancels. That leaves only the time before a block holds them, which the new methods cover.

**A wrong guess.** I left the officers' term out of that implied basis, thinking that the guard covered
it. The model test failed 19 seeds of 300: a first approval waited, the threshold fell, and it paid alone.

**Another.** I skipped those checks for a call that had not waited, which looked like thrift. A dividend that
waited then cost 4 units more than its simulation, and the promise check lost a whole fee in a last step.
The same is now read either way.

Not everything may depend on everything. A withdrawal ignores the register, or every corrected address
would stop the rent. New officers ignore cancels, or one officer could put off their own removal by
starting and cancelling a call.

An amendment lapses with any change of the register, so of several pending moves only the first to be
approved stands. Tying each to the rows that it touches would be kinder, but needs a revision in every row
and one rule more to explain. An import carries many moves under one approval.

## A cancel of a call that only waits

At first only computations counted, so that a stranger could not void approvals with junk calls. A review
cancelled a last approval while it waited, and another officer's spare one paid. The commands cancelled
their own spares, which helped neither a command that had died nor another client.

| Count | Verdict |
| --- | --- |
| every cancel | a stranger lapses any proposal for two size fees |
| the cancel of each proposal apart | the ledger sees four methods with four inputs for one proposal, and would have to run code to tell which |
| a waiting call's cancel, if its sender is on the board | chosen: one read of the board, which parking makes already |

One officer can now lapse the others' pending payments at will. They could before, by sending a last
approval and cancelling it, and the remedy is the same: new officers are the one action that ignores cancels.

It also removed a mechanism. A command that cancelled its spare would now lapse the call ahead, and a spare
can no longer do harm, so the commands leave it. The price is a prepaid fee that stays held for the wait.

A cancel that beats its target to a block names only a nonce, and no contract. That approval was never given.

## Stopping a payout

I first planned a proposal in the register whose last approval would end the fund's call. The ledger
counts the officers' stops itself instead, reading them from the register's storage. That runs no code and
joins no line, so it also works when the register is the contract that is held.

## Look-alike ids

Refusing a trailing space would have left `2027-q1`, an en dash and a Cyrillic letter. So payments and
ballots are also indexed by a folded form of their ids.

| Folding by | Verdict |
| --- | --- |
| Unicode's normal forms and confusables | their tables are larger than a whole module, and a call pays a unit for each 4 KB |
| the client alone | other clients pay twice |
| a short list of what keyboards and pasting produce, with split accents on Latin letters refused | built first. A review paid eleven pairs twice, among them decomposed Cyrillic, Greek, Hangul and kana, and `Ł` for `ł` |
| the same, with Unicode's tables for composing and for case | chosen. They add 30 KB, which is 8 units a call |

`O` and `0`, or `l` and `1`, stay different: folding them would refuse honest sequences of ids. My first
folding searched a string of twins for each letter, and the largest ballot ran out of its 2,000 units. A
`match` helped, and opening a ballot now prepays 4,000.

A released fund has ids that are in no index. The next order enters them. One in the old form has prepaid
for none, so it enters only 16; the commands read how many there are, and prepay for all.

## Too few units

A contract cannot see its budget, so it cannot refuse a payout that will run out. The command does: when
`--max-units` is below the formula, it simulates the whole call with that many. That first passed any approval that was not the last in the simulation, and
gave it no tip, though it may be the last when it runs. Such a one is now held to the formula. The other way to run out,
a register that grew meanwhile, is now a lapse in the first step, which cost 148 units where the whole fee
was lost before.

## Stranded money

The register knows neither the fund's address nor the ballots', and a released one cannot be told without
approvals. So the proposal names the recipient, the register pays its own balance and records the name,
and any officer then has the ballots pay to it. That is one proposal for both contracts. At first it named
no amounts and was never used up, so a review had one officer send a later million after an approved five.

## What the first release did not record

I first let whatever was pending or waiting at the upgrade stand until the next change. A review showed both
of the original faults surviving that way. Lapsing everything would break a chain that is stopped in the
middle of its work. So each is judged by the evidence that there is, and lapses when in doubt: a waiting
dividend by the snapshot that the dividend ahead of it kept, and a move by its member's departures.

**A cancel before the upgrade** left no write, so its other approvals look like any pending proposal.

| Option | Verdict |
| --- | --- |
| tell officers to `revoke` them | the first answer, and no fix |
| lapse every pending payout | sound, but a dividend with one approval of two should survive an upgrade |
| start the fund's count of cancels at 1 if any proposal is in doubt | one stale proposal would lapse every waiting call |
| remove each proposal that is in doubt | chosen |

The evidence is in the accounts. The released commands take an officer's nonce from the payment's id, so an
officer whose first such nonce is used, whose call is not open and who is no approver, sent an approval that
ended in nothing. A payout whose approvers did not use those nonces has no such evidence, and lapses. Only the
ledger sees nonces, so the move does this, and again when a call that was frozen across it lands its own copy of
the storage. What is left is a payout that the commands began and a hand-made call finished and cancelled.

**A wrong guess.** Five of 1,500 upgrade stories failed, and I took all for lapses that the model did not know. Three
were. In the other two, a dividend in the old form was sent *after* the upgrade and lapsed for nothing, because the
fund could not tell when the old code had last been able to change the register. The move now records that time.

## Doubt must lapse

A second reader found two wrong payments across the upgrade, and both came from taking a lack of evidence for evidence. A first dividend that waited behind a
*grant* had no earlier dividend to compare the register with, and paid the changed one. The model had copied that mistake from the contract. And a first approval of two,
waiting while the old code lowered the threshold to one, paid alone. Both now lapse. The price is a needless lapse of the same calls when nothing had changed, once in a chain's life.
