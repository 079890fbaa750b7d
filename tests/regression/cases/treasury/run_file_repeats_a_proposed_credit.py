"""`bank export` writes a run's file again while the credit of its cash-outs awaits the last approval.

Ann exports a run, and sees that its date is wrong before she uploads it. As the manual says, she deletes the
file and proposes to credit the whole run. Carol, who does the uploading, finds no file, and so runs the
export again, as the manual says for a lost one. She is warned only not to send it if the bank has had it,
which it has not. Bob approves the credit, and the member has the money and the coins. With --control Bob
approves first, and the export refuses.

This is bank/bank_file_repeats_a_proposed_credit for cash-outs, whose code is separate, so its fix will not
reach here.

Promise: K16 and K19, and docs/tasks/cash-outs.md, "Never upload that run's file afterwards", which the
command enforces only once the credit is carried out.
Cause: crates/cli/src/commands/treasury/bank_export.rs, read_final, refuses only for the stage `Returned` in
the final state. It does not look at the fund's pending or waiting orders of the kind `Returns`.
"""

from harness.banks import Bank
from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop, file

coop, bank = Coop(members=3), Bank()
key, account = coop.join(1001)
coop.do("bank offer", "--currency", "EUR")
coop.do("grant", 300, "--id", "grant")
coop.do("cash-out", 300, "--id", "may", "--account", account, key=key)
(ann, _), (bob, _), (carol, _) = coop.net.board(coop.at, 3, 2)
details = file("details.csv", f"member,name,iban\n1001,Ada Obi,{bank.account(1)}\n")
run = (details, "--id", "2027-05", *bank.payer)
code = coop.do("bank export", *run, "--dry-run", key=ann)["new_payees"]["code"]
coop.do("bank export", *run, "--out", WORK / "anns.xml", "--new-payees", code, key=ann)

(payment,) = bank.read(WORK / "anns.xml").credits
(WORK / "anns.xml").unlink()
credit = coop.do("bank return", payment.reference, "--id", "r1", key=ann)["proposal"]
if CONTROL:
    coop.do("approve", credit, key=bob)
if coop.run("bank export", *run, "--out", WORK / "carols.xml", key=carol).returncode == 0:
    bank.pay(bank.read(WORK / "carols.xml"))
coop.run("approve", credit, key=bob)

got = coop.coins(account) + bank.balances[bank.account(1)] / 100
say("the member had 300, and has", got)
verdict(got > 300, "a cash-out was paid by the bank and credited in coins", "the member has their 300 once")
