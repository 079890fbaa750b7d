"""Release 0.4.0 exports Ada's and Ben's requests, and the bank pays. Ada has cashed out to leave, so her row
is deleted from the bank details. The chain is restored from a backup with both requests but no run, and
upgraded. Putting the run back cancels Ada's request, which its record lists as paid: she is paid twice.
With --control the new release wrote the record.
"""

from harness.case import BINARY, CONTROL, WORK, fourth_release, say, verdict
from harness.coop import Coop, file
from harness.operating import lose_disks
from harness.operators import Operators

PAYER = ("--payer", "Valley Co-op", "--iban", "DE89370400440532013000")
ADA, BEN = "1001,Ada,NL91ABNA0417164300\n", "1002,Ben,BE68539007547034\n"
net = Operators(1, binary=BINARY if CONTROL else fourth_release())
coop = Coop(net=net)
coop.do("dividend", 1800, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
(ada, adas), (ben, bens) = coop.join(1001), coop.join(1002)
details = file("details.csv", "member,name,iban\n" + ADA + BEN)

coop.do("cash-out", 600, "--account", adas, key=ada)
coop.do("cash-out", 50, "--account", bens, key=ben)
net.json("backup", "--home", net.home(0), WORK / "nightly")
assert coop.export(details, "--id", "may", "--out", WORK / "may.xml", *PAYER).returncode == 0
details.write_text("member,name,iban\n" + BEN)
lose_disks(net)
net.restore(0, WORK / "nightly")
net.start(0, trust_disk=True)
assert net.ready(0) == "ready"
net.json("transfer", coop.at, 1)
net.upgrade()

coop.export(details, "--id", "may", "--out", WORK / "again.xml", *PAYER)
say("the bank paid Ada 600, and she holds", coop.coins(adas))
verdict(coop.coins(adas) > 0, "the command refunded a request that the bank has paid", "she was paid once")
