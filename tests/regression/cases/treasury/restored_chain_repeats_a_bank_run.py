"""A chain is restored from a single backup that was made before a bank run, which the bank has paid since.
The next `bank export` puts the same request into a second file and says nothing, although the first run's
record lies beside the bank details. With --control the backup is made after the run.
"""

import re

from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop, file
from harness.operating import lose_disks
from harness.operators import Operators

net = Operators(1)
coop = Coop(net=net)
coop.do("dividend", 900, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
(ada, adas), (ben, bens) = coop.join(1001), coop.join(1002)
coop.do("cash-out", 300, "--account", adas, key=ada)
details = file("details.csv", "member,name,iban\n1001,Ada,NL91ABNA0417164300\n1002,Ben,BE68539007547034\n")


def export(name: str) -> list[str]:
    out, payer = WORK / f"{name}.xml", ("--payer", "Valley Co-op", "--iban", "DE89370400440532013000")
    coop.export(details, "--id", name, "--out", out, *payer)
    text = out.read_text() if out.exists() else ""
    say(name, "has", re.findall(r"<(?:MsgId|EndToEndId|InstdAmt).*?>(.*?)<", text))
    return re.findall(r"<Cdtr>\s*<Nm>(.*?)<", text)


paid = export("2027-05") if CONTROL else []
net.json("backup", "--home", net.home(0), WORK / "nightly")
paid += [] if CONTROL else export("2027-05")
lose_disks(net)
net.restore(0, WORK / "nightly")
net.start(0, trust_disk=True)
assert net.ready(0) == "ready"
coop.reconcile()

coop.do("cash-out", 50, "--account", bens, key=ben)
june = export("2027-06")
if not june:
    # The refusal says to put May's run back first, which must write no second file.
    (WORK / "2027-05.xml").unlink()
    june = export("2027-05") + export("2027-06")
paid += june
assert set(paid) == {"Ada", "Ben"}
verdict(paid.count("Ada") > 1, "one request is in two files for the bank, unremarked", "it is in one file")
