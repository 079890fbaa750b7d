"""A payment that the bank reports as cancelled is taken for paid, so its member gets neither money nor coins.

A pain.002.001.10 answers a file of three payments: one is settled, one rejected, and one has ISO's status
CANC, as when it was withdrawn in the bank's portal before its day. `bank return --report` credits the
rejected one, exits with 0 and has no word for the cancelled one. Its coins stay in the pot, which is then
settled with the issuer.

With --control the bank calls both rejected.

Promise: docs/tasks/bank-payouts.md, the command names what it leaves out, and refuses a report "that leaves
an outcome unclear". Cause: crates/treasury/src/bank/report/pain002.rs, add_row and Part::check, take every
status but RJCT and PART for a payment that was made, even one that they do not know.
"""

import os

from harness.banks import Bank
from harness.case import CONTROL, WORK, verdict
from harness.coop import Coop, file

os.environ["MARROWGATE_RECORDS"] = str(WORK / "records")
coop, bank = Coop(members=3), Bank()
rows = "".join(f"{member},Ada Obi,{bank.account(member)}\n" for member in (1001, 1002, 1003))
details = ("--bank", file("details.csv", "member,name,iban\n" + rows), "--bank-rows", 3, *bank.payer)
coop.do("dividend", 900, "--id", "d27", *details, "--new", 3)
coop.do("bank files", "--id", "d27", "--out", WORK / "files")
letter, before = bank.read(next((WORK / "files").iterdir())), coop.coins(coop.at)

payments = "".join(
    f"<TxInfAndSts><OrgnlEndToEndId>{it.reference}</OrgnlEndToEndId><TxSts>{status}</TxSts></TxInfAndSts>"
    for it, status in zip(letter.credits, ("ACSC", "RJCT", "RJCT" if CONTROL else "CANC"), strict=True)
)
batch = f"<OrgnlPmtInfAndSts><OrgnlPmtInfId>{letter.id}</OrgnlPmtInfId>{payments}</OrgnlPmtInfAndSts>"
report = file("status.xml", bank.status(letter, "PART", batch))
done = coop.run("bank return", "--of", "d27", "--report", report, "--id", "r1")
credited, is_named = before - coop.coins(coop.at), letter.credits[2].reference in done.stderr + done.stdout
verdict(
    done.returncode == 0 and credited != 600 and not is_named,
    f"the bank has not paid 600, {credited} was credited, and the rest is not mentioned",
    "the cancelled payment was credited or named",
)
