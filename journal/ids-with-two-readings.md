# Ids and files with two readings

The known issues listed several ways in which money could reach the wrong person. In each, a command chose between two readings without a word. The options that lost were only reasoned about.

## A move, or a newcomer with a leaver's id (F820)

Both are one row with an old id and a new address, and the register takes that for a move. The bug as first reported concerned only waiting cash-outs. But returns and pending payments follow a move too.

| Option | Verdict |
| --- | --- |
| The fund distrusts an id whose address has changed | This protects the bank's file. The newcomer could still cancel the request, and get its coins. |
| Count every move as a large change | Scripts pass `--yes` as a habit. |
| Refuse if the member has a cash-out that waits | They can ask while the import awaits approval. |
| Always demand `--same-people` | The simplest, but it breaks every script of 0.3.0 that changes an address. |
| Demand it while a payment is pending, or once cash-outs have been offered | Chosen. Under 0.3.0 no money followed a move, since an import lapsed the pending dividends. |

What is left is in the [limits](../docs/reference/limits.md#what-cannot-be-known).

## A list's id that two members have had (F821)

A refund for last year's purchases may well mean the leaver, whom no list could name any more. The fund's look-up now marks such an id, at the cost of one more read for each row, and the command refuses the row.
An address may stand in place of the id. That alone would be too much work after a renumbering, which marks every id, so `--latest-holders` settles them all.

The model demands the mark exactly where another person has had the id. One story broke that, in which 0.1.0 had taken the id from its first holder. So the model excuses a missing mark only for an id that was given up before the upgrade.

## The same number with other zeros (F828)

A trial then got past that guard. `1007` left, `01007` joined, and a spreadsheet dropped the zero. Refusing such a joiner would not have helped the registers that have both already.
So `pay` and `bank export` look for each number's other spellings, of up to 19 digits. The first limit was ten, which left out the numbers on cards. The register is keyed by hashes, so they look each spelling up, or read the whole register if that is less work.

A list of 400,000 took 6.4, 7.8 and 8.4 s before, and 8.6, 10.5 and 10.2 s now, run alternately on four pinned producers of a busy machine.
At 25 million members, reading the register added about three minutes, until [it was read without a view](treasury-at-size.md#reading-the-register-without-a-view).

## The same id in another case (F910)

An export that writes every id in capitals turns `ab7` into `AB7`, who may be another member. Case now counts as zeros do. An id of n letters has 2^n spellings, which are looked up
if that is less work than reading the register. Looking up only the usual forms (all small, all capitals) would have missed `McKay`.

Sheets of changes had the same holes. `ab7,5` made a second member beside `AB7`, and so did an id with a no-break space, which variants of a sample sheet pointed to.
And `7,remove` removed `7` although `007` was a member too. All three are now refused.

## An invitation covered accounts that got no link (F822)

`invite` covered every number up to the highest, less those of pending proposals, and an import avoided numbers that were covered. That was two patches, and both missed a large import that was pending.
Reading the code showed two more holes: an import that is planned while the *invitation* is pending, and leavers, who were covered and never got a link.

Both patches are deleted. One list of the accounts that the register has had now gives both the cover and the links. Leaving the leavers out would have needed a range for each gap, and a batch holds 256.
The price is that the list is in memory, at 16 bytes and the id for each account.

## Bank details that are renumbered before the register (F911)

The file is the only link from an id to a bank account, and the wrong file can be byte for byte the right one of a member who has married and changed banks. The first conclusion was
that no design can tell, so it was only a stated limit. But most renumberings leave a sign, and `bank export` now refuses on each of these:

| Sign | What it misses | When it is wrong |
| --- | --- | --- |
| A pending proposal adds or removes the id | a change that nobody has proposed yet | the member is only leaving, or getting a new address |
| An earlier run paid the id under another name and another IBAN | a first cash-out | the member has changed both |
| An earlier run paid this IBAN for another member, whose row no longer has it | people who have never been paid | an heir has the account |
| The file has an id that the register never had, and lacks a member | ids that only change hands | a joiner is not imported yet, and some member has no bank account |

A wrong refusal costs one row with the request's reference, or in the last case an option. The last sign needs both halves, since a file with yesterday's joiners would otherwise be refused every month.
A swap between two people who have never been paid still shows nothing. A column of addresses would be filled by a look-up on the id, and so repeat the mistake. A hash of the IBAN in the request would let anyone test a guess of it.

## Smaller ones

- F823: a rerun of `bank export` could name another payer or day under the same message id. The run's sealed record now has both. The price is that a mistake in them can be mended only by crediting the run again.
- F824: a request now names its currency, and fails if the terms have another. A rerun with the same `--id` still reports the first request.
- F825: `Total` was a candidate. The test for a list's totals would also have refused Suma Rao, so a name is refused only if it has no other word.
