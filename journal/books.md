# A treasury's books

**The books join two records.** A deposit is a plain transfer and runs no code, so the fund knows nothing of it. An archive's
history of the fund's account has it. The fund has what that history lacks: each payment's name, title and approvers. The price is that `books` needs an archive.

**The history is always summed from the genesis.** A treasury has few lines, since a payout is one. So the opening balance costs
little, and the sum must come to the account's balance. A node that leaves out a line is caught unless it hides as much in the other direction. The audit catches that too.

**Totals join rows by the member's number.** An id can be corrected and an address replaced within a year, and a tax slip must not split. So each row of the view `rows` now has the number.
Numbers have no gaps, and index a plain list, which takes about 70 bytes a member.

**Totals go by when a payout began.** That is the time that the fund records, so any node can give them. The books go by when the money moved. The two differ only for a
payout that runs over the last midnight, and the books' column `began` shows it.

**The audit reads the printed files.** It could have printed books of its own for the auditor to compare. Reading them lets it name the line that is wrong.
It shares the code that formats a line and that sums the totals, so it would not catch a bug there. It takes deposits, payments and balances from its own replay.

**Measured** twice at 400,000 members, on four producers in the fast profile, on a machine whose load was two to four times its cores. The commands were those of
[a cooperative's year](../docs/tasks/treasurer.md), without the ballot and the withdrawal, and with approvals by command. Nothing was measured at a larger size.

| Command | First run | Second run | Most memory |
| --- | --- | --- | --- |
| 3,000 changes by a registrar | 3.3 s | 3.3 s | 31 MB |
| a list of 400,000: its upload, and then the last approval | 16.2 + 2.1 s | 15.3 + 2.1 s | 75 MB |
| `books`, of four lines | failed after 32 s | 0.2 s | 23 MB |
| `totals`, of 1.2 million rows | 13.5 s | 15.5 s | 74 MB |
| `audit --books --totals` | not run | 26 s | 361 MB |

`books` failed because the archive's index by account was 100 blocks behind, just after three payouts. In the second run it was timed once the index had caught up.
