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

Ids that differ only in case are not checked. A list of 400,000 took 6.4, 7.8 and 8.4 s before, and 8.6, 10.5 and 10.2 s now, run alternately on four pinned producers of a busy machine.
A list of 12 million was not run again. Reading 25 million members should add about 4 minutes to its 232 s. A count of padded ids in the register would spare most treasuries that, but its modules had been pinned.

## An invitation covered accounts that got no link (F822)

`invite` covered every number up to the highest, less those of pending proposals, and an import avoided numbers that were covered. That was two patches, and both missed a large import that was pending.
Reading the code showed two more holes: an import that is planned while the *invitation* is pending, and leavers, who were covered and never got a link.

Both patches are deleted. One list of the accounts that the register has had now gives both the cover and the links. Leaving the leavers out would have needed a range for each gap, and a batch holds 256.
The price is that the list is in memory, at 16 bytes and the id for each account.

## Bank details that are renumbered before the register

No design can tell. The file is the only link from an id to a bank account, and the wrong file is byte for byte the right one of a member who has married and changed banks.
Comparing with earlier runs would miss everyone's first cash-out. A column of addresses would be filled by a look-up on the id, and so repeat the mistake. A hash of the IBAN in the request would let anyone test a guess of it.
So this is a stated limit.

## Smaller ones

- F823: a rerun of `bank export` could name another payer or day under the same message id. The run's sealed record now has both. The price is that a mistake in them can be mended only by crediting the run again.
- F824: a request now names its currency, and fails if the terms have another. A rerun with the same `--id` still reports the first request.
- F825: `Total` was a candidate. The test for a list's totals would also have refused Suma Rao, so a name is refused only if it has no other word.
