"""A restore loses a bank run, so a later run has its numbers again, and longer references in its file. The
member's statement shows the short one, which is that of the lost run's payment. With --control nothing is
lost.
"""

from harness.case import CONTROL, WORK, capture, say, verdict
from harness.coop import Coop, file
from harness.operating import lose_disks
from harness.operators import Operators

net = Operators(1)
coop, payer = Coop(net=net), ("--payer", "Valley", "--iban", "BE68539007547034")
coop.do("dividend", 900, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
details = file(
    "details.csv", "member,name,iban\n1001,Ada,NL91ABNA0417164300\n1002,Ben,DE02120300000000202051\n"
)
members = {id: coop.join(id) for id in (1001, 1002)}
net.json("backup", "--home", net.home(0), WORK / "backup")


def pay(member: int, run: str) -> str:
    key, account = members[member]
    coop.do("cash-out", 20, "--id", run, "--account", account, key=key)
    assert coop.export(details, "--id", run, "--out", WORK / f"{run}.xml", *payer).returncode == 0
    return capture("<EndToEndId>(.*)</EndToEndId>", (WORK / f"{run}.xml").read_text())


pay(1001, "may")
if not CONTROL:
    lose_disks(net)
    net.restore(0, WORK / "backup")
    net.start(0, trust_disk=True)
    assert net.ready(0, 60) == "ready"
    coop.reconcile()
in_file, [shown] = pay(1002, "june"), coop.do("statement", 1002)["cash_outs"]
say("the file has", in_file, "and the statement", shown["reference"])
verdict(
    shown["reference"] != in_file, "the statement has another reference than the bank", "they are the same"
)
