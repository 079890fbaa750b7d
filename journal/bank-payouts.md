# Paying a dividend to members' bank accounts

## The problem

Cooperatives pay dividends straight to the bank. Here each of 400,000 members had to open a link, make a passkey and ask for a cash-out, for every payment.
Two trials on 0.5.0 showed what a bulk payout must not inherit from cash-outs: a clerk changed an IBAN without a warning, and a dividend spent coins that the bank had paid out.

## The options

| Option | Verdict |
| --- | --- |
| Pay coins, and then sweep them into cash-outs | It needs power over members' accounts, races their spending, and makes 400,000 requests. |
| A commitment to each member's account on the chain | It stops no fraud, since the same staff would set it. |
| A bitmap of who is paid by bank | 50 KB for 400,000 members, but a statement could not find a member's bit without counting the rows before it. Not built. |
| **A private record whose hash is in the order, and a list of those who get coins** | Chosen. It reuses the upload of lists, and a member's row is one chunk away. |

## Decisions within it

- **The fund checks only the bank's count and total.** A record could still move money between two rows, so each approver, and `bank files`, compare every row with the fund's.
- **A row that the bank pays has the zero address in views.** A new field would have changed an encoding that the released modules and their clients share.
- **A reference has six consonants, eight digits and a check letter.** With hexadecimal digits, a spreadsheet would take about one seal in twenty for a number. It first had no check letter, so [a typing error credited another member](bugs/mistyped-return-credits-another-member.md).
- **Returns are a list at the addresses of their payout's record date.** The fund then follows each member to their present key, as it does for any payout, and checks each amount against the original row. References are looked up in the fund, so a lost record blocks no credit.
- **The order of returns says how much comes from the pot.** The first design had the fund take what was there. The books and the audit would then have needed the history of every pot to explain one line.
- **A payout that is put back has each reference as a note.** A restore can change addresses, and so the order of rows, from which references otherwise follow.
- **Approvers state their counts for a put-back too.** Otherwise a clerk could pass off a new record as a lost one.

## Wrong guesses

- A rerun first took over any uploaded record whose header named the same request. But that hash can be forged by anyone who knows the inputs, so a second officer who ran the proposer's command would have approved rows unseen.
  A rerun now drafts the record again with the same salt, and goes on only if the seals are equal.
- Asking for eight pages of a dividend's rows at once gained nothing (10.5 s before, 10.4 s after), since the node spent its time in the views themselves. Reading the register's storage replaced it.

## The model

`crates/treasury/tests/model/bank.rs` tells stories of 60 steps with the real records, files and fund. Its bank parses the files, returns rows and rejects files. Details are edited and tampered with, ids are swapped, keys are lost, commands die and the chain is restored.
It drives the library. [The model of people](people-with-intentions.md#a-bank-restores-and-an-upgrade) drives the commands.

Of 25 stories, 2 fail without the refusal after a restore, 2 without the counts of new and changed accounts, 20 if returns are paid as ordinary lists, and 7 if nothing is put back.

It cannot see a wrong first account, a tampered account that hides behind an expected change, or [an officer who lacks the records](bugs/board-without-the-clerks-notes-pays-twice.md) after a restore.

## Files as people save them

Of 47 variants of a file of details and 64 of a list of returns, none was misread. 31 were refused with their line or cause, such as a name in Chinese letters or a row of totals among returns. `xmllint` accepts both versions of pain.001, and refuses six planted faults in each.

## Measured

One producer with the large profile and slots of 500 ms, and the command, shared two cores of a busy machine. Nine members in ten were paid by bank. Each figure is of one run of the optimised development build.

| Members | Version | Dividend in coins | With `--bank` | `bank files` | More in all | The commands' processor time | Their memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 400,000 | first | 2.0 s | 13.7 s | 6.9 s | 18.5 s | 6.6 s | 139 MB |
| 400,000 | two files at once, a quicker test of countries, eight pages at once | 2.0 s | 13.9 s | 5.5 s | 17.4 s | 5.7 s | 254 MB |
| 400,000 | ids and rows from the register's storage | 2.5 s | 6.9 s | 5.9 s | **10.3 s** | 5.7 s | 249 MB |
| 2,000,000 | the same | 6.5 s | 27.0 s | 30.8 s | 51.3 s | 30.4 s | 339 MB |

Before that last step, looking up the ids took 2.9 s and reading the rows 5.8 s, under `strace`. The target for 400,000 was 15 s.

### A board, and twelve million

Those runs had a sole officer. With a board, the second officer checks the rows too, and the target was missed. Over half of that check, and of `bank files`, was the node working out the rows in its interpreter.
So while the register is that of the record date, the command now works them out from the register's storage, and checks that they make the very order that the board approves. Otherwise the fund's views decide, as before.
Names in Latin letters also skip two slow tests of their spelling, which took about a tenth of the command's time.

These ran on two idle cores, with a release build of the node and development builds of the command. The details were in another order than the register, and most names had an accent.

| Seconds | In coins | Proposing | Approving | `bank files` | More in all |
| --- | --- | --- | --- | --- | --- |
| 400,000, two of three officers, before | 2.4, 2.0, 2.0 | 7.0, 7.5, 7.5 | 7.0, 7.0, 7.5 | 5.1, 6.1, 6.2 | **16.6, 18.6, 19.2** |
| After, in turn with those | 1.8, 1.8, 2.2 | 6.5, 6.5, 7.0 | 3.5, 4.0, 4.0 | 2.4, 2.4, 2.7 | 10.6, 11.1, 11.5 |
| 12 million, a sole officer, after | 33.5 | 188.8 | | 67.3 | 223 |
| Its files again, once the register has changed | | | | 137.1 | 292 |

Proposing uses only the quicker test of names, so that gains 0.5 to 1 s by itself. The target for 12 million was 300 s and 2 GB, and the commands took 0.9 GB. The record has 1.7 GB, and the 108 files 3.9 GB.
A script worked out each of their 10.8 million payments from the members' sheet, and found the same accounts and amounts. Their sum, 222,626,872.50, is what the books have.
Twelve million were not run with a board. In proportion its second officer would add 100 s, which would just miss.

A dividend with withholding to 400,000 takes 3.37 million units in coins, and 1.48 million if the bank pays nine in ten.

The fund grew from 199,457 to 221,096 bytes.
