# Reading member sheets

## The problem

A sheet decides who gets money. Spreadsheets save it with whatever separators, encodings and number
formats their locale has, and a silent misreading is far worse than a refusal.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Which delimiter? | count characters on the first line; ask the user; try each | Try each until a row names the three columns. Counting fails on a title row, and on names with commas in a semicolon file |
| Which encoding? | guess among code pages; demand UTF-8 throughout; decode once | One library call, which honours a byte-order mark. Bytes that are not UTF-8 matter only in the id column, so a Windows-1252 file with accented names in an unused column loads, and one with accented ids is refused with the remedy |
| What is `1.234`? | take the file's locale from its other cells; refuse | Read each cell under both conventions, and accept it only if all that can read it agree. `12,00` and `1.234.567` pass. `1.234` alone is refused. See below for when its column settles it |
| Accents in ids | keep the bytes; normalise | NFC. Otherwise an update saved by another program removes the member and adds a new one |

## Two ways to lose members silently

Both parse as valid CSV, so the reader looks for them itself.

- A quotation mark left open in a name swallows the following lines into that cell. If the name is the
  last column, every check on the row passes and the members below are gone. A cell that holds a line
  break and then a valid address is refused.
- An unquoted `1,234` in a comma file gives 1 share and an extra cell. A row with more cells than the
  header is refused.

## What that missed

Trials with sheets as people keep them gave three more silent misreadings.

| Sheet | Was read as | Now |
| --- | --- | --- |
| sorted with its header, so that members stand above it | titles: those members were removed | a row above the header with an address and two more values is refused. Reading it instead was rejected, since it may belong to another table with other columns |
| `1,200` unquoted, with a column to its right that rows leave off | 1 share, as the row was no longer than the header | refused unless the file shows that the next column is real |
| `"1"2` | 12: the `csv` crate has no strict mode | a scan of each row's raw bytes marks such cells. Only the three columns that are read matter, so `"Big" Farm` in a name still loads |

Refusing every `1` followed by `200` would refuse a true column of three-digit branch codes. So the
whole file decides: the next column is real if all rows are equally long, it has a heading, and it has
such a number in every row or some number that could not be a group of thousands. One case cannot be
told apart: a writer that drops empty cells at the end, where every member has 1,000 shares or more.
The import's list of changed rows is the guard for that.

`"1,200"` in quotes was always refused, which turned away the commonest export of all. It is now read
when the column leaves one meaning. A fraction ends in 0 only in a column of fixed decimal places, and
then no cell is bare. So `1,200` beside `35` groups thousands, while `1.234` beside `35`, and `1,000`
beside `35,000`, are still refused. A bare `2500` in the column also undoes the evidence.

A row of totals is checked and not just skipped. That makes a wrong guess about which row is a total
harmless, and turns the row into a check for lost members.

Workbooks are read with `calamine`'s cell stream and not its ranges, because only the stream gives each
cell's format. Without the format, an id that is shown as `007` would be read as `7`.

A generator of ways to save a file made 112 variants of one CSV sheet and one workbook. None was
misread. It found one needless refusal, `1.0E+01`, which is now read when every digit is spelt out.
Reading 400,000 rows takes 1.6 to 1.8 s of CPU against 1.4 to 1.9 s before (three runs each,
alternately, on a busy machine, and the new one in the test profile).

The rules above that choose between two readings were later replaced by [control totals](sheet-control-totals.md).
