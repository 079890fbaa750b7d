"""A restore loses May's run and its request. A colleague, whose folder lacks that record, exports Ben's new
request under the month's name too. The treasurer can then export nothing: another id says to export May
first, and May only ever finds the colleague's run. Ada's lost request is never listed.
With --control the colleague's run has another name.
"""

import shutil

from harness.case import CONTROL, WORK, verdict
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
coop.do("cash-out", 600, "--account", adas, key=ada)
assert coop.export(details, "--id", "may", "--out", WORK / "may.xml", *PAYER).returncode == 0
lose_disks(net)
net.restore(0, WORK / "nightly")
net.start(0, trust_disk=True)
assert net.ready(0) == "ready"
coop.reconcile()

coop.do("cash-out", 50, "--account", bens, key=ben)
(WORK / "colleague").mkdir()
terms = ("--id", "may-2" if CONTROL else "may", "--out", WORK / "colleague/may.xml", *PAYER)
assert coop.export(file("colleague/details.csv", ROWS), *terms).returncode == 0
for record in WORK.glob("colleague/bank-run-*"):
    shutil.copy(record, WORK)
coop.do("cash-out", 60, "--account", bens, key=ben)
for id in "june", "may", "june":
    coop.export(details, "--id", id, "--out", WORK / f"{id}-2.xml", *PAYER)
verdict(not (WORK / "june-2.xml").exists(), "the advice goes in a circle", "Ben was paid")
