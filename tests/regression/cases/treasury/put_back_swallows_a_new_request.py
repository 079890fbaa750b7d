"""Release 0.4.0 exports Ada's request for 5 coins. The chain is restored from a backup that lacks both,
and upgraded. Ada asks for 500, which gets the same number. Putting May's run back, as the refusal says to,
takes that request for the paid one: it is `exported`, no file ever has it, and no lost request is listed.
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

net.json("backup", "--home", net.home(0), WORK / "nightly")
coop.do("cash-out", 5, "--account", adas, key=ada)
assert coop.export(details, "--id", "may", "--out", WORK / "may.xml", *PAYER).returncode == 0
lose_disks(net)
net.restore(0, WORK / "nightly")
net.start(0, trust_disk=True)
assert net.ready(0) == "ready"
net.json("transfer", coop.at, 1)
net.upgrade()

coop.do("cash-out", 500, "--account", adas, key=ada)
for id in "june", "may", "june":
    coop.export(details, "--id", id, "--out", WORK / f"{id}-2.xml", *PAYER)
stage = coop.do("statement", 1001)["cash_outs"][0]["stage"]
in_a_file = any(">500<" in it.read_text() for it in WORK.glob("*.xml"))
say("her 500 are", stage, "; in a file:", in_a_file, "; she holds", coop.coins(adas))
verdict(stage == "exported" and not in_a_file, "500 coins are called exported, and 5 were paid", "they wait")
