"""The bank reports a file as paid whose payments have all been credited, and the command does not say so.

The treasurer gives a file to `bank return --rejected`, and its members get coins. A colleague's copy reaches
the bank all the same. The bank's pain.002 says ACSC, settled, for the whole file, with its count and its sum.
Given that report, the command only says that it has no returns, as it does for any good news. Every member of
the file has been paid twice. With --control the same report names each payment, and the command says TWICE.

Promise: docs/tasks/bank-payouts.md, the command prints the entry "if a later report shows as paid what has
been credited". Cause: crates/treasury/src/bank/reconcile.rs, judge_row, drops a file's ACSC for each credited
row, since a file is also called settled once its rejected payments are out. It does so even if the bank has
rejected none of them, and if no row is left that it could have settled.
"""

import os

from harness.banks import Bank
from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop, file

os.environ["MARROWGATE_RECORDS"] = str(WORK / "records")
coop, bank = Coop(members=3), Bank()
accounts = {member: bank.account(member) for member in (1001, 1002, 1003)}
rows = "".join(f"{member},Ada Obi,{iban}\n" for member, iban in accounts.items())
details = ("--bank", file("details.csv", "member,name,iban\n" + rows), "--bank-rows", 3, *bank.payer)
coop.do("dividend", 900, "--id", "d27", *details, "--new", 3)
coop.do("bank files", "--id", "d27", "--out", WORK / "files")
path = next((WORK / "files").iterdir())
letter = bank.read(path)
coop.do("bank return", "--of", "d27", "--rejected", path, "--id", "r1")

bank.pay(letter)
figures = "<OrgnlNbOfTxs>3</OrgnlNbOfTxs><OrgnlCtrlSum>900.00</OrgnlCtrlSum>"
whole = bank.status(letter, "ACSC", "").replace("<GrpSts>", figures + "<GrpSts>")
report = bank.answer(letter, letter.credits, "ACSC", "").replace("PART", "ACSC") if CONTROL else whole
said = coop.run("bank return", "--of", "d27", "--report", file("status.xml", report), "--id", "r2").stderr

got = {it: coop.coins(coop.account(it)) + bank.balances[iban] / 100 for it, iban in accounts.items()}
say("each is due 300, and has", got)
verdict("TWICE" not in said, "all were paid twice, and the command did not say so", "the treasurer was told")
