# Cash-outs

A dividend ended as coins, with no way to a bank account. The danger in adding one is paying twice: by two files, or by a file and a credit.

**A request is a call to the fund.** A transfer with a reference would never wait behind a payout. But the fund would know nothing of it, so which requests had gone to the bank would be recorded on one
treasurer's disk. That was only reasoned. The call costs under 200 units and takes no lock.

**A run is a range of numbers.** Closing one writes two records for any number of requests, and ranges without gaps cannot overlap. The price is that a request cannot skip a run, so one without bank details must be
cancelled. Leaving it out of the file was rejected: a second export with fuller details would then have had more payments under the same message id.

**The file is written from the final state, after the run is closed.** A member can cancel between the command's first look and the close, and a fork can undo a confirmed close.

**Only the board credits a return.** A clerk who could do it alone could give a friend both the money and the coins. Before the export, a cancel gives back only what the member put in, so it needs no approval.
One approval covers up to 500 returns.

**Bank details are found by the id that leads to the member now.** By the id in the request, a leaver's money would go to the newcomer who was given that id.
That was not enough: see [cash-out-payees](cash-out-payees.md).

**The schemas are not in the repository.** They are ISO 20022's, under its own terms. The Python package `sepaxml` ships them, and the test validates against those copies with `xmllint`. No bank has read one of these files.

## The fund's size

Cash-outs took the fund from 235,087 to 264,188 bytes, and a module may have 262,144. The linker pads each call's index and each address to five bytes. `--compress-relocations` removes that and changes no instruction:

| | Before | After |
| --- | --- | --- |
| fund | 264,188 | 249,265 |
| ballots | 227,145 | 214,521 |
| register | 184,526 | 171,493 |

The next place to save is the fund's interface, of over 30 KB, which spells out `Order` for every method.
