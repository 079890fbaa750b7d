"""Release 0.4.0 closes the treasury's first run with --cancel-missing, which cancels request 1. The chain is
restored from a backup made just before, and upgraded. Every export is refused: another id says to put May
back, and May says to copy the record of an earlier run, which never existed.
With --control the new release wrote the record.
"""

from harness.case import BINARY, CONTROL, WORK, capture, fourth_release, say, verdict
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
details.write_text("member,name,iban\n" + BEN)
terms = (details, *PAYER, "--cancel-missing")
assert coop.export(*terms, "--id", "may", "--out", WORK / "may.xml").returncode == 0
lose_disks(net)
net.restore(0, WORK / "nightly")
net.start(0, trust_disk=True)
assert net.ready(0) == "ready"
net.json("transfer", coop.at, 1)
net.upgrade()

for id in "june", "may":
    said = coop.export(*terms, "--id", id, "--out", WORK / "again.xml").stderr
if "Rename the record to end in .lost" in said:
    record = WORK / capture(r"(bank-run-\S+\.json)", said)
    record.rename(record.with_suffix(".lost"))
    coop.export(*terms, "--id", "may", "--out", WORK / "not-for-the-bank.xml")
stage = coop.do("statement", 1002)["cash_outs"][0]["stage"]
say("Ben's paid request is", stage)
verdict(stage != "exported", "the paid run cannot be put back", "it was put back")
