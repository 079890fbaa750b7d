"""The story of put_back_refunds_a_paid_request, with the refusals followed. Release 0.4.0 pays Ada and
Ben, and Ada's row is deleted as she leaves. After a restore and the upgrade the treasurer renames the record,
and exports. The command offers --cancel-missing for Ada, although the record beside it lists her request as
paid. That refunds her. With --control the new release wrote the record.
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
assert coop.export(details, "--id", "may", "--out", WORK / "may.xml", *PAYER).returncode == 0
details.write_text("member,name,iban\n" + BEN)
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
    if "--cancel-missing" in coop.export(*terms).stderr:
        coop.export(*terms, "--cancel-missing")
say("the bank paid Ada 600, and she holds", coop.coins(adas))
verdict(coop.coins(adas) > 0, "the command refunded a request that the bank has paid", "she was paid once")
