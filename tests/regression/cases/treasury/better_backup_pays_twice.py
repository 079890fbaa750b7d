"""The chain is restored from a weekly backup that lacks May's run and its request. The treasurer exports May
at once, as the manual says, which renames its record to `.lost`. The operator then gets hold of the nightly
backup, which has the request, and restores that. The record beside the details proves that the request was
paid, but May is refused, with the advice to use another id. That file pays it again.
With --control the first restore is left out.
"""

from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop, file
from harness.operating import lose_disks
from harness.operators import Operators

PAYER = ("--payer", "Valley Co-op", "--iban", "DE89370400440532013000")
net = Operators(1)
coop = Coop(net=net)
coop.do("dividend", 1800, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
ada, adas = coop.join(1001)
details = file("details.csv", "member,name,iban\n1001,Ada,NL91ABNA0417164300\n")
net.json("backup", "--home", net.home(0), WORK / "weekly")
coop.do("cash-out", 600, "--account", adas, key=ada)
net.json("backup", "--home", net.home(0), WORK / "nightly")
assert coop.export(details, "--id", "may", "--out", WORK / "may.xml", *PAYER).returncode == 0
for backup in ["nightly"] if CONTROL else ["weekly", "nightly"]:
    lose_disks(net)
    net.restore(0, WORK / backup)
    net.start(0, trust_disk=True)
    assert net.ready(0) == "ready"
    coop.reconcile()
    coop.export(details, "--id", "may", "--out", WORK / "again.xml", *PAYER)
coop.export(details, "--id", "june", "--out", WORK / "june.xml", *PAYER)
paying = sorted(it.name for it in WORK.glob("*.xml") if ">600<" in it.read_text())
say("Ada gave 600 coins once, and is paid 600 by", paying)
verdict("june.xml" in paying, "one request is in the files of two runs", "it is paid once")
