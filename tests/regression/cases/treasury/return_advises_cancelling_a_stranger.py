"""A restore loses May's run and Ada's request in it. Ben's new request gets her number, and waits. The bank
returns Ada's payment. `bank return` says that the bank's own reference "is in no file for the bank", and that
`cash-out --cancel` gives it back. That cancels Ben's request. With --control June's run is closed first.
"""

from harness.case import CONTROL, WORK, capture, verdict
from harness.coop import Coop, file
from harness.operating import lose_disks
from harness.operators import Operators

PAYER = ("--payer", "Valley Co-op", "--iban", "DE89370400440532013000")
ROWS = "member,name,iban\n1001,Ada,NL91ABNA0417164300\n1002,Ben,BE68539007547034\n"
net = Operators(1)
coop = Coop(net=net)
coop.do("dividend", 1800, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
(ada, adas), (ben, bens) = coop.join(1001), coop.join(1002)
details = file("details.csv", ROWS)
net.json("backup", "--home", net.home(0), WORK / "nightly")
coop.do("cash-out", 5, "--account", adas, key=ada)
assert coop.export(details, "--id", "may", "--out", WORK / "may.xml", *PAYER).returncode == 0
lose_disks(net)
net.restore(0, WORK / "nightly")
net.start(0, trust_disk=True)
assert net.ready(0) == "ready"
coop.reconcile()

assert coop.export(details, "--id", "may", "--out", WORK / "again.xml", *PAYER).returncode == 0
coop.do("cash-out", 250, "--account", bens, key=ben)
if CONTROL:
    assert coop.export(details, "--id", "june", "--out", WORK / "june.xml", *PAYER).returncode == 0
reference = capture("<EndToEndId>(.*?)<", (WORK / "may.xml").read_text())
said = coop.run("bank return", reference, "--id", "returns").stderr
if "`cash-out --cancel` gives it back" in said and "restore" not in said:
    coop.run("cash-out", "--cancel", reference)
is_cancelled = coop.table("bank list")[0]["stage"] == "cancelled"
verdict(is_cancelled, "the advice for Ada's return cancelled Ben's request", "his request stands")
