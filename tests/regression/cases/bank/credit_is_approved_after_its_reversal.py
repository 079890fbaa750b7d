"""A credit that awaits approval is paid after the command has seen that the bank reversed its return.

Monday's statement returns a payment, and Ann proposes its credit. Tuesday's statement reverses that return,
so the member has the money. Ann gives it to `bank return --report`, as the manual says. The command keeps it
and holds the entry back, which reads as if nothing will be credited. It says nothing of the credit that is
under way. Bob, who shares her folder of records, approves that credit with no warning. The member is paid
twice, and no command has said so. With --control Bob approves before Tuesday's statement, and the command
says TWICE.

Promise: docs/tasks/bank-payouts.md, a payment is credited only if "no report of this payout shows a copy that
has stayed paid", and the command says "if a later report shows as paid what has been credited". Cause:
crates/treasury/src/bank/evidence.rs, gather, fills `credited` from `fund::returned` alone, and does not ask
`rows_being_credited` as `bank files` does. `treasury approve` never reads the kept reports.
"""

import os

from harness.banks import Bank, booking, statement
from harness.case import CONTROL, WORK, verdict
from harness.coop import Coop, file

os.environ["MARROWGATE_RECORDS"] = str(WORK / "records")
coop, bank = Coop(members=3), Bank()
ann, bob, _ = (key for key, _ in coop.net.board(coop.at, 3, 2))
details = file("details.csv", f"member,name,iban\n1001,Ada Obi,{bank.account(1)}\n")
terms = ("--id", "d27", "--bank", details, "--bank-rows", 1, *bank.payer, "--new", 1)
coop.do("approve", coop.do("dividend", 900, *terms, key=ann)["proposal"], "--new", 1, key=bob)
coop.do("bank files", "--id", "d27", "--out", WORK / "files", key=ann)
[payment] = bank.read(next((WORK / "files").iterdir())).credits

out = booking(payment, "DBIT")
monday = file("monday.xml", statement(out + booking(payment, "CRDT", "AC04")))
tuesday = file("tuesday.xml", statement(out.replace("<Sts>", "<RvslInd>true</RvslInd><Sts>")))
credit = coop.do("bank return", "--of", "d27", "--report", monday, "--id", "r1", key=ann)["proposal"]
if CONTROL:
    coop.do("approve", credit, key=bob)
said = coop.run("bank return", "--of", "d27", "--report", tuesday, "--id", "r2", key=ann).stderr
if not CONTROL:
    coop.run("approve", credit, key=bob)

got = coop.coins(coop.account(1001)) + 300
is_told = "TWICE" in said or "r1" in said
verdict(
    got > 300 and not is_told,
    f"the member is due 300 and has {got}, and nobody was told",
    "the member was paid once, or the treasurer was told",
)
