"""A restore loses May's run with both its requests. The treasurer gives it up, and settles with Ada and Ben
as the manual says: they pay their coins into the treasury. Next month Ben asks for another sum, and Ada for
her usual 100, with new coins. Her new request has the number and sum of her old one, so June is refused
until May is put back. That cancels Ben's request, and marks Ada's as exported, though no file ever pays it.
With --control Ada asks for 101.
"""

from harness.case import CONTROL, WORK, say, verdict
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
coop.do("cash-out", 50, "--account", bens, key=ben)
coop.do("cash-out", 100, "--account", adas, "--id", "for-may", key=ada)
assert coop.export(details, "--id", "may", "--out", WORK / "may.xml", *PAYER).returncode == 0
lose_disks(net)
net.restore(0, WORK / "nightly")
net.start(0, trust_disk=True)
assert net.ready(0) == "ready"
coop.reconcile()
assert coop.export(details, "--id", "may", "--out", WORK / "again.xml", *PAYER).returncode == 0
for key, account, coins in (ben, bens, 50), (ada, adas, 100):
    net.json("transfer", coop.at, coins, "--account", account, key=key)

coop.do("cash-out", 70, "--account", bens, key=ben)
coop.do("cash-out", 101 if CONTROL else 100, "--account", adas, "--id", "for-june", key=ada)
june = (details, "--id", "june", "--out", WORK / "june.xml", *PAYER)
if "first export with --id may" in coop.export(*june).stderr:
    coop.export(details, "--id", "may", "--out", WORK / "again.xml", *PAYER)
    coop.export(*june)
paying = sorted(it.name for it in WORK.glob("*.xml") if ">Ada<" in it.read_text())
say("Ada has given", given := 600 - coop.coins(adas), "coins, and is paid by", paying)
is_closed = coop.table("bank list")[-1]["stage"] == "exported"
verdict(is_closed and given > 100 and len(paying) < 2, "a new request is closed unpaid", "both are paid")
