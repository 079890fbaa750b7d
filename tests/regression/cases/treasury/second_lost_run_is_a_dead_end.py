"""A chain is restored from a backup that lacks two runs and their requests. Ben then asks for a cash-out.
The export says to settle May's run and move its record away. Once that is done, it refuses because of June's,
and says to copy May's record back. No step that it or the manual names lets Ben be paid.
With --control only May's run was lost.
"""

from harness.case import CONTROL, WORK, capture, verdict
from harness.coop import Coop, file
from harness.operating import lose_disks
from harness.operators import Operators

PAYER = ("--payer", "Valley Co-op", "--iban", "DE89370400440532013000")
net = Operators(1)
coop = Coop(net=net)
coop.do("dividend", 900, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
(ada, adas), (ben, bens) = coop.join(1001), coop.join(1002)
details = file("details.csv", "member,name,iban\n1001,Ada,NL91ABNA0417164300\n1002,Ben,BE68539007547034\n")
net.json("backup", "--home", net.home(0), WORK / "nightly")
lost = ["may"] if CONTROL else ["may", "june"]
for id in lost:
    coop.do("cash-out", 5, "--account", adas, key=ada)
    assert coop.export(details, "--id", id, "--out", WORK / f"{id}.xml", *PAYER).returncode == 0
lose_disks(net)
net.restore(0, WORK / "nightly")
net.start(0, trust_disk=True)
assert net.ready(0) == "ready"
coop.reconcile()

coop.do("cash-out", 50, "--account", bens, key=ben)
(WORK / "settled").mkdir()
for id in lost:
    said = coop.export(details, "--id", id, "--out", WORK / "again.xml", *PAYER).stderr
    if "move the record to another folder" in said:
        record = capture(r"(bank-run-\S+\.json)", said)
        (WORK / record).rename(WORK / "settled" / record)
coop.export(details, "--id", "july", "--out", WORK / "july.xml", *PAYER)
stage = coop.do("statement", 1002)["cash_outs"][0]["stage"]
verdict(stage == "asked", "the advice goes in a circle, and nobody can be paid", "Ben was paid")
