"""Ada's paid request and a new one of hers for the same sum, on a treasury of 0.4.0, which gives no stamps.

A restore loses May's run with her request, and the chain is upgraded. She asks for her usual 100 again, which
gets the old number. The command must not close that as paid. It asks, and once it is told that the request is
new, June's file pays it and July asks nothing. With --control she asks for 101.
"""

from harness.case import CONTROL, WORK, fourth_release, verdict
from harness.coop import Coop, file
from harness.operating import lose_disks
from harness.operators import Operators

PAYER = ("--payer", "Valley Co-op", "--iban", "DE89370400440532013000")
net = Operators(1, binary=fourth_release())
coop = Coop(net=net)
coop.do("dividend", 1800, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
ada, adas = coop.join(1001)
details = file("details.csv", "member,name,iban\n1001,Ada,NL91ABNA0417164300\n")
net.upgrade()


def export(id: str, *more: object) -> str:
    return str(coop.export(details, "--id", id, "--out", WORK / f"{id}.xml", *PAYER, *more).stderr)


net.json("backup", "--home", net.home(0), WORK / "nightly")
coop.do("cash-out", 100, "--account", adas, "--id", "may", key=ada)
export("may")
lose_disks(net)
net.restore(0, WORK / "nightly")
net.start(0, trust_disk=True)
assert net.ready(0) == "ready"

for id in "june", "july":
    coop.do("cash-out", 101 if CONTROL else 100, "--account", adas, "--id", id, key=ada)
    export("may")
    if "--unpaid" in export(id) and id == "june":
        export(id, "--unpaid", coop.table("bank list")[0]["reference"])
is_paid = all((WORK / f"{id}.xml").exists() for id in ("june", "july"))
verdict(not is_paid, "a new request is closed unpaid", "both are paid")
