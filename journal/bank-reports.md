# NACHA files, and the banks' reports

**The problem.** Only IBANs could be paid, which left out every cooperative in the United States. And a treasurer had to copy the references of returned payments out of the bank's report by hand.

## Writing NACHA

| Option | Outcome |
| --- | --- |
| Write with `bryl-nacha` | The best of four readers in a trial (14 of 16 planted faults), but at version 0.2, and with three more crates. It accepts a blank account and a zero amount |
| **Write the five kinds of line here, and let others read them** | 60 lines. A line that is not 94 characters is an error, so no value can shift another |

`achkit` checks the files in CI, and must refuse seven planted faults. `bryl-nacha` found no fault in the four files of a dividend to 400,000 members, nine in ten by bank, and their cents equal the statements'.
Writing them took 3.6 s, in one run of a development build on 8 cores. No bank has seen them.

- **The type of account is asked for.** Checking is the usual one, but a default would have sent every savings account a wrong code.
- **A routing number of eight digits is refused, and not padded.** Its check digit would prove the missing zero. But the same spreadsheet has then dropped the zeros of the account numbers, which have no check digit.
- **More than 36 files.** A bank tells files apart by their day, minute and one of 36 characters. So each further 36 are dated a minute later.
- A file also ends where its total would outgrow twelve digits.

## Reading reports

[One reconciler](one-reconciler.md) has since replaced the readers' own decisions.

The reference is in the field that banks quote back, so a return needs no trace number and no record. What took thought is which entries are *not* returns:

| The report has | Taking it for a return would | It is |
| --- | --- | --- |
| a notification of change | pay the member twice | named, and not credited |
| a file or payment refused as a duplicate (DU01, AM05, R24) | pay twice, if the treasurer uploaded the file twice and the first was paid | refused |
| the outgoing debits, under the same references, or a pending credit | pay twice | passed over |
| a rejected file that names only some payments | credit too many or too few, since banks mean either | refused, unless its count equals those named |
| a rejected batch without its payments | credit the file's other batch too | refused |
| returns of payroll or of another payout | | named, and left out |

**A wrong guess.** The first reader took a rejected file's named payments for all that were rejected if the report gave no count. That could have left the rest unpaid in silence.

**Left open.** A report that repeats a return which is already credited, as a statement does after a notification, is refused whole, and the rest must be given as a list. The tests' reports are made up from the formats' public descriptions.
