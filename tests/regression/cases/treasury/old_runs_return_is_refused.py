"""Release 0.4.0 pays Ada. The chain is restored from a backup with her request but no run, and upgraded. The
treasurer follows the refusal's steps, so the request is `exported` again. The bank then returns the payment.
`bank return` refuses the reference on the bank's statement, and `bank list` shows one that the bank never
saw. With --control the new release wrote the record.
"""

from harness.case import BINARY, CONTROL, WORK, capture, fourth_release, verdict
from harness.coop import Coop, file
from harness.operating import lose_disks
from harness.operators import Operators

PAYER = ("--payer", "Valley Co-op", "--iban", "DE89370400440532013000")
net = Operators(1, binary=BINARY if CONTROL else fourth_release())
coop = Coop(net=net)
coop.do("dividend", 1800, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
ada, adas = coop.join(1001)
details = file("details.csv", "member,name,iban\n1001,Ada,NL91ABNA0417164300\n")
coop.do("cash-out", 600, "--account", adas, key=ada)
net.json("backup", "--home", net.home(0), WORK / "nightly")
assert coop.export(details, "--id", "may", "--out", WORK / "may.xml", *PAYER).returncode == 0
lose_disks(net)
net.restore(0, WORK / "nightly")
net.start(0, trust_disk=True)
assert net.ready(0) == "ready"
net.json("transfer", coop.at, 1)
net.upgrade()

terms = (details, "--id", "may", "--out", WORK / "not-for-the-bank.xml", *PAYER)
if "Rename the record to end in .lost" in (said := coop.export(*terms).stderr):
    record = WORK / capture(r"(bank-run-\S+\.json)", said)
    record.rename(record.with_suffix(".lost"))
    coop.export(*terms)
assert coop.table("bank list")[0]["stage"] == "exported"
coop.run("bank return", capture("<EndToEndId>(.*?)<", (WORK / "may.xml").read_text()), "--id", "returns")
verdict(coop.coins(adas) == 0, "the bank's own reference cannot be credited", "it was credited")
