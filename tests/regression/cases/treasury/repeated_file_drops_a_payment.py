"""May's file pays Ada and Ben. After a restore Ada cancels, and the treasurer puts the run back. The same
command again writes a file with May's message id, says that it "has the same payments", and lists no lost
request. But Ada's payment is missing from it. With --control she does not cancel.
"""

import re

from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop, file
from harness.operating import lose_disks
from harness.operators import Operators

PAYER = ("--payer", "Valley Co-op", "--iban", "DE89370400440532013000")
net = Operators(1)
coop = Coop(net=net)
coop.do("dividend", 1800, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
(ada, adas), (ben, bens) = coop.join(1001), coop.join(1002)
details = file("details.csv", "member,name,iban\n1001,Ada,NL91ABNA0417164300\n1002,Ben,BE68539007547034\n")
coop.do("cash-out", 600, "--account", adas, key=ada)
coop.do("cash-out", 50, "--account", bens, key=ben)
net.json("backup", "--home", net.home(0), WORK / "nightly")
assert coop.export(details, "--id", "may", "--out", WORK / "may.xml", *PAYER).returncode == 0
lose_disks(net)
net.restore(0, WORK / "nightly")
net.start(0, trust_disk=True)
assert net.ready(0) == "ready"
coop.reconcile()

if not CONTROL:
    coop.do("cash-out", "--cancel", coop.table("bank list")[0]["reference"], "--account", adas, key=ada)
for _ in range(2):
    coop.export(details, "--id", "may", "--out", WORK / "again.xml", *PAYER)
ids = {tuple(re.findall("<(?:MsgId|EndToEndId)>(.*?)<", it.read_text())) for it in WORK.glob("*.xml")}
say("the files have", ids)
verdict(len(ids) > 1, "a repeated export has other payments", "no file differs from the first")
