# Control totals instead of guesses

## The problem

The bytes `ann,ADDRESS,1,200` are a member with 1,200 shares, or one with 1 share and locker 200. `12.500` is twelve and a half, or
12,500. `Suma,,10` is a subtotal, or Suma. The reader chose by evidence from the rest of the file: the range and the price a share of the
next column, the file's delimiter, a list of words for "total" and of those that are also names. Each rule was added for one misread sheet,
and most then misread or refused another (F13, F158, F166, F206, F269, F422, F428, F383). No rule can be right, since both meanings have the same bytes.

## The choice

The missing fact has to come from outside the file, as it does with a bank's payment file. The importer states the count and the sum.

- A *mistake* is a row that cannot be right. A *doubt* is a row with two meanings. A sheet with doubts needs both totals.
- The sheet is read again for each reading that could be loaded: as written, with either mark as a decimal mark, and with cut numbers joined.
  Exactly one must match. `1,000` above `1.000` with a sum of 1,001 matches two, and is refused.
- Readings are of the whole sheet. Choosing row by row would be a subset sum, and in a large sheet some wrong subset would nearly always fit.
  As written is the least sum and all joined the greatest, so a sheet that is partly cut matches neither.
- Totals say nothing about ids. So whatever may have moved an id stays a mistake.
- `table/` knows cells, headings and numbers, and hands out one row at a time. `sheet/` knows what a member is. Only five doubts of each kind are kept.

## Options that were weighed and not built

| Option | Why not |
| --- | --- |
| Let the sheet's own row of totals settle a doubt | That row is itself in doubt: `Suma,,10` below one member with 10 shares adds up |
| Trust a next column that is the shares at one price | At 100 a share, a typed `1,100` fits it exactly |
| Have `export` quote its amounts, so that `5,125.00` is surely two cells | It changes a documented output. The reader instead knows an export by its four headings and by its amounts being a dividend |
| Doubt every sheet with rows of unlike length | The address anchors the columns to its left and the one to its right, so most such sheets have one reading |
| Print each reading's totals in the refusal | They would be copied into the options, which checks nothing. The sheet's totals are shown only after a mismatch |

## What it costs

Sheets that loaded by a lucky guess now need two numbers: any with a row of totals, with `"1,200"` and no larger number, or with a
column of money straight after shares below 1,000 in a file of commas. A wrong row of totals no longer stops a sheet whose stated totals are right.

## What no reader can see

Some slips leave a file in which nothing is doubtful: every row has a cut name and lacks its last cell, a row lacks a cell straight after its address, or a CSV file has the 0 of a formula
that was never computed. Those are the very bytes of a sound sheet that has other shares, with no sign of a second reading, so refusing them
would refuse every sheet of that shape. Each changes the sum. So totals are checked whenever they are given, `create` asks for them on a terminal,
and `import` shows each changed row. A script that gives no totals loads such a file. Two errors that cancel in both count and sum also pass.

## Checks

A generator of ways to save a file made 247 variants of three CSV sheets and a workbook, each run with and without totals. Its first run found one silent misreading that the
old reader's code had too: ids that a format had grouped with a no-break space loaded with the space. It also found needless refusals: ids such as `1.001E+03`, full-width digits, and rows of dashes.

The seeded test of `export` against `import` found that ids such as `1.2E+11` and `Err:502`, which the reader refuses, need the apostrophe too.

## An independent try

A model that had not written the reader ran the generator again, on three new CSV sheets and a workbook, through `import --dry-run` on a real node. Of 246 variants none gave a wrong count, address
or share, and none crashed. Of the 47 that were refused, 10 had two readings and gave the right shares once the totals were stated, and the rest were damaged or empty. It then wrote 90 files by hand.

- **F521, fixed.** A second worksheet whose rows had only an address and shares, or only an id and an address, was passed over in silence, since a row needed three values to count as a member's.
  An unlisted address beside any number is now a doubt. The test is `members_outside_the_list_are_not_left_out_in_silence`, which failed first.
- An id is text, so `1001.0` and `1,001` load as they are written. The member's address and shares are right, and `import` shows it as a renaming.
- Two slips in one row can cancel in its length. Under `member,shares,note,address`, the row `ann,1,200,ADDRESS` loads as 1 share. That is the limit above, and only the totals show it.
- A row with no address that stands above the header, or on another worksheet, is taken for a title or for other data. Only the totals show that too.

## Every reader of a sheet

The generator was run on each command that reads a file, against a real node: `import` with and without totals, `import --changes`, `pay`, the candidates of `ballot open`, and `bank export`.
Each had a CSV sample and a workbook. A second set of samples had only numbers as ids, since the generator rewrites only columns of numbers. That set found two of the faults below.

| Found | Now |
| --- | --- |
| `import` took `１２０７` at the address of `1207` for a corrected id. It would have done so with `1207.0` too. | It is refused. |
| A no-break space stayed in a note, a payee's name or a candidate's, and changed a list's hash. | It is a space. |
| A present member whose accent was stored apart was not known, so the row needed totals. Above the header it would have passed for a title. | The id is normalised first. |
| Money in full-width digits, or with a code such as `CHF`, was refused. | It is read. |
| `7.05E+00` was refused as money. | It is read if it spells out every whole digit, since it then says just what `7.05` does. `1.2E+02` may be 123, and is refused. |
| Any title above the candidates was refused. | One that begins with `# `, or that a blank row sets apart, is skipped and named. |
| A ruled line or a row of units was refused in lists and changes. | It is skipped. |

The last run had no crash and no silent misreading:

| Reader | Variants | The same result | Changed on purpose, with another result | Refused |
| --- | --- | --- | --- | --- |
| `import`, without totals | 221 | 132 | 4 | 85 |
| `import`, with totals | 121 | 77 | 4 | 40 |
| `import --changes` | 137 | 76 | 6 | 55 |
| `pay` | 173 | 103 | 33 | 37 |
| candidates | 119 | 95 | 0 | 24 |
| bank details | 107 | 72 | 2 | 33 |

Most of the refused files were damaged or empty.

These refusals were kept, because the file has two readings:

- A word straight above the candidates' header may be a title, or a name that sorting has put there.
- `1002.0`, `1,002` and `１００２` may be member 1002, or another id. Ids are text, and earlier releases have loaded such ids as they were written. Reading them as numbers would make the usual sheet of such a register mean other people.
- Without totals, `1,250` may be a fraction, and a joiner with no address may be a total. With totals both load.

A damaged id that is still valid text, such as `about 1001`, is a new id to `import`. It shows as a joiner or a renaming in the dry run.
