# Checks before money moves

The options that lost were only reasoned about.

## Sums of deductions

A rate, an uncomputed 0 and a cut `1,200` are all sound numbers. Rules that look for their signs would miss a CSV file of mixed rates, so each column states its sum, as the amounts do.
That at first replaced the search for cut deductions, [wrongly](bugs/cut-deduction-matches-its-own-sum.md). It also settles a decimal mark that only a deduction has. A column `paid` that agrees in every row does as well, so an export is still read back with no new option.

## A first payee

Only a person can know that the first row for a member is theirs. A plain flag would confirm whatever the file holds at the time, so the dry run prints a code: a hash of the new payees, with the last request that was seen.
Without that number, a large cooperative's new requests would change the code faster than anyone could check it.

## A run that the chain has lost

A record beside the details may be that of a failed attempt, or of a run that the bank has paid. So it is now a draft until its run is final. A separate mark beside it was the other way, but treasurers back up only the record.

A lost run is closed again under its old seal, up to the last request that the chain still has. A run covers a range of numbers, so other requests within it are cancelled.
A new run's message id comes from its seal, since numbers repeat after a restore. Records of 0.4.0 keep their old id. That release cannot read the new ones, because it would write their files under another id.

At first a record of 0.4.0 was put back too, by matching numbers and names. That caused five bugs: it names no treasury, address or amount, and a failed attempt left one as well.
Now it only stops the export, and the treasurer says what happened. Reading the bank's file as proof was the other way, but it needs a reader of XML for a case that ends with 0.4.0's last backup.

A run whose numbers an earlier file has had gets longer references, and a seal that ends in eight zero bytes. `bank return` has no records at hand, so the chain must tell it which form counts.
Longer references in every run would have broken programs that credit a statement's reference. Cancelling each request with a used number would have turned away as many members as the lost runs had.

## Variants of each file

A generator of ways to save a file made 505 variants of two sheets, a sheet of changes, a list and bank details, each as CSV and as a workbook. None crashed, and none changed the result unless it had changed a value on purpose.
One refusal was needless: `74.40000000000001`, as programs print a binary fraction. It is now read to 15 digits, as a spreadsheet shows it. Ids such as `1002.0` are [still refused](sheet-control-totals.md#every-reader-of-a-sheet).
