# What is checked before a bank run closes

A closed run cannot be changed, and its file is written from its record. So whatever is wrong must be seen before. On 0.5.0 three things were not.

## A changed account (F2664)

Only a member's *first* payment had to be confirmed. Another IBAN under the same name went through, so whoever could edit the details could redirect a cash-out.
While writing the test I found a second way: a row that names a cash-out by its reference passed every check, even for a first payment.

| Option | Verdict |
| --- | --- |
| A hash of each member's account on the chain | The same staff would set it, and an IBAN can be guessed from a hash |
| Confirm only another IBAN | Outside SEPA the BIC routes the payment, and a new name has a spelling that nobody has seen |
| **Confirm whatever differs from the member's last run** | Chosen. It is the rule for new payees with one more case, and the same code confirms both |

The comparison uses the records of earlier runs, whose seals are on the chain. Deleting them makes every payee new, and editing one breaks its seal.
A script that pipes the code back checks nothing, and whoever uploads the file can still edit it.

## The spelling (F2665)

`deunicode` reads every Han character as Mandarin, so a file paid "Shan Tian Hua Zi" for Yamada Hanako, while the dry run showed the original. Outside SEPA names were written as they were, which a bank may refuse.

- Latin, Greek and Cyrillic are spelled letter by letter, and the dry run shows the result. Any other script is refused, since only its owner knows the spelling.
- I first looked only at a name's letters. A generator of 59 variants of the details then showed `Saro ✅` written as "Saro white check mark", so pictures are refused too.
- Every payment gets SEPA's basic letters, which SWIFT and the Swiss banks take too. An alphabet for each scheme would keep `Müller` within Switzerland, but that differs by the message's version, and the IBANs do not say which way another payment goes.
- A record says whether its file spells every name, so a run of 0.5.0 is written again as it was.
- The limits of 10 whole digits between Swiss banks and of 14 digits in all for SWIFT are from memory. No copy of either rule book was at hand.

## A run without a file (F2392)

An export that was killed after closing its run left its requests `exported`, and nothing said so later. Its record stayed a draft, but a kill a moment later left the lasting name and no file either.
Now the draft is removed only after the file is on disk, and no new run closes while a closed run has one. A note in the output was not enough, since a monthly job's output goes unread.
