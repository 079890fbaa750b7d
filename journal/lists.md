# Paying a list

## The problem

Cooperatives pay by purchases more often than by shares. In a trial, a refund to 400,000 members took a script, a second treasury whose shares were the amounts, and 119 s.
That could withhold nothing, and the members could not see their rows. The largest cooperatives pay 12 million rows from a register of 25 million.

## How a row names its member

| Option | Verdict |
| --- | --- |
| By id, looked up as it is paid | A look-up is 2 units beside the transfer's 6, and lands anywhere in a tree of 25 million. The credits would also come in no order. Only reasoned. |
| By id and address | An approver reads the id and the fund pays the address, so each row would need the look-up anyway, or could lie. |
| **By the address on the record date, in order** | Chosen. The id is read from the kept register, so the two cannot disagree. Moves since are merged in, as for [a dividend](record-dates.md). |

The command looks up the listed ids in batches of 900, and reads nothing else of the register. So its time and memory follow the list, and not the register.
A row leaves out the bytes that its address shares with the one before. Members' own accounts are consecutive, so such a row takes 2 bytes for its address in place of 33.

## Who checks the rows

I first meant to leave the checks to the approvers' commands, since a board can pay any address anyway. But then a browser would have to read 400,000 rows before it could say that a total was true.
So the fund checks each row as it is loaded, and keeps the sums. An approval of a list whose sums differ from its order fails, and the board can trust the count and totals that it reads.

Chunks come in any order, with a Merkle proof each. A chunk is stored under its last address. One read of the next chunk then shows whether this one is a repeat, or overlaps another, and the same read finds a member's row.

The order names the revision at which the ids were looked up, and an upload cannot begin at another. Otherwise two members who traded addresses in between would get each other's amounts.
A second officer, or a resumed command, looks the ids up in the upload's own record date, and so arrives at the same hash whatever has changed since.

The lists lie in the fund, since the register cannot keep a snapshot of itself, and every dividend's kept register would hold on to them. The price is that an upload waits behind a running payout.

## What it costs

From `examples/costs.rs`, with 100,000 members, hashed addresses and something withheld in each row:

| Work | Units a row |
| --- | --- |
| the upload, in short calls of 125 rows | 5.5 at most |
| the payout | 7.1 |
| a plain dividend, to compare | 7.5 |

The first version read a leaver's id as text and the register's summary for each such row, and a chunk of leavers with the longest ids ran out of units. It now reads neither.

## Reading the file

A list always has a stated count and total, so it needs none of a sheet's doubts. It is read with a point as its decimal mark, and again with a comma if that fails or could differ.
The total covers only `amount`. Two slips could change a deduction unseen, so both are refused: a column of numbers that is neither read nor named with `--ignore-column`, and `1,200` without quotes in a file whose rows differ in length.

## A trial of the year

A trial followed docs/tasks/treasurer.md with 12,000 members, using only the docs and the program. Every row of a dividend and of the totals was worked out separately, and none differed.
97 variants of a list gave no misread amount. It did find these faults:

| Found | Cause | Now |
| --- | --- | --- |
| F472: `Withheld (25%)` and `Steuer` were ignored, so 500 was paid for 375 | Deductions were recognised by English headings, and one with `%` was taken for a rate. | A digit in an unread column refuses the list, unless `--ignore-column` names it. |
| F473: `+5` set a member's shares to 5 | Changes shared the whole sheet's reading of numbers. | It is refused. |
| F474: a workbook's `25%` withheld 0.25 coins | Every number format was allowed for money. | A percentage is refused. |
| F475: books passed with their last payment deleted | The audit stopped at the height that the file gave. | It goes on to the closing time, and prints the span. |
| F476: right totals that were printed early failed | They were compared with the chain's end. | They have the same span as the books. |
| F477: a list of one row was a "dividend to 11999 members" | The count was the register's. | It is a list, with its own count. |
| F478: `1207.0` joined beside `1207` | Any new id was a joiner. | A joiner's number is looked up, also with leading zeros up to ten digits. The cost was not measured. |
| F479: the docs dated a record date from the first approval | A clerk proposes without approving. | The docs say so. |

Guessing from headings was the wrong design, since no list of words covers every language. Any digit counts as a number, because `125 EUR` must. The price is that a column of dates or streets has to be named too.

Books that were printed early used to close with the day that was asked for, and so looked just like books with their last rows cut off. No audit could pass one and fail the other.
So `books` now closes at the time of the latest final block, and the audit holds every file to its closing time.

The smaller finds are among the [known issues](../README.md#known-issues). The trial did not cover the console, ballots, node failures or files saved by Excel itself.
