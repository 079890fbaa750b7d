"""Release 0.4.0 exports a bank run in euros, with one account outside SEPA. After the upgrade, the treasurer
exports the same run again.

A repeated file must have the first one's identifiers, by which a bank knows a duplicate. This one moves that
payment to a second batch, whose id the bank has never seen. With --control both accounts are within SEPA.
"""

import re

from harness.case import CONTROL, WORK, fourth_release, verdict
from harness.coop import Coop, file

coop = Coop(2, block_time="100ms", binary=fourth_release())
coop.do("bank offer", "--currency", "EUR")
for member in (1001, 1002):
    key, account = coop.join(member)
    coop.net.json("transfer", account, 100)
    coop.do("cash-out", 20, "--account", account, key=key)
iban = "NL91ABNA0417164300" if CONTROL else "TR330006100519786457841326"
details = file("details.csv", f"member,name,iban\n1001,Ben,DE02120300000000202051\n1002,Can,{iban}\n")


def batches(name: str) -> list[str]:
    terms = ("--id", "may", "--payer", "Co-op", "--iban", "DE89370400440532013000")
    coop.do("bank export", details, *terms, "--out", WORK / name)
    return re.findall("<PmtInfId>(.*)</PmtInfId>", (WORK / name).read_text())


first = batches("first.xml")
coop.net.upgrade()
again = batches("again.xml")
verdict(first != again, f"the batches were {first}, and are now {again}", "both files have the same batches")
