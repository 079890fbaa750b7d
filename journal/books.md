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
