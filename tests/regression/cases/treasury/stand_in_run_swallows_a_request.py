"""Release 0.4.0 pays both in April, Ada in May. A restore loses May's run, and the chain is upgraded. The
treasurer follows the manual: `bank list` shows only Ada's paid request, so they export, and delete that file.
Ben has asked for 500 after they looked. His request is `exported` in the deleted file, and the command names
no request that it closes. With --control he asks after that export.
"""

from harness.case import CONTROL, WORK, capture, fourth_release, say, verdict
from harness.coop import Coop, file
from harness.operating import lose_disks
from harness.operators import Operators

PAYER = ("--payer", "Valley Co-op", "--iban", "DE89370400440532013000")
ROWS = "member,name,iban\n1001,Ada,NL91ABNA0417164300\n1002,Ben,BE68539007547034\n"
net = Operators(1, binary=fourth_release())
coop = Coop(net=net)
coop.do("dividend", 1800, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
(ada, adas), (ben, bens) = coop.join(1001), coop.join(1002)
details = file("details.csv", ROWS)
for key, account in (ada, adas), (ben, bens):
    coop.do("cash-out", 5, "--account", account, key=key)
assert coop.export(details, "--id", "april", "--out", WORK / "april.xml", *PAYER).returncode == 0
coop.do("cash-out", 50, "--account", adas, key=ada)
net.json("backup", "--home", net.home(0), WORK / "nightly")
assert coop.export(details, "--id", "may", "--out", WORK / "may.xml", *PAYER).returncode == 0
lose_disks(net)
net.restore(0, WORK / "nightly")
net.start(0, trust_disk=True)
assert net.ready(0) == "ready"
net.json("transfer", coop.at, 1)
net.upgrade()

terms = (details, "--id", "may", "--out", WORK / "deleted", *PAYER)
is_by_hand = "Rename the record to end in .lost" in (said := coop.export(*terms).stderr)
if is_by_hand:
    record = WORK / capture(r"(bank-run-\S+\.json)", said)
    record.rename(record.with_suffix(".lost"))
    assert [it["member"] for it in coop.table("bank list") if it["stage"] == "asked"] == ["1001"]
for step in ("export", "ask") if CONTROL else ("ask", "export"):
    if step == "ask":
        coop.do("cash-out", 500, "--account", bens, key=ben)
    elif is_by_hand:
        coop.run("bank export", *terms)
coop.export(details, "--id", "june", "--out", WORK / "june.xml", *PAYER)
is_paid = any(">500<" in it.read_text() for it in WORK.glob("*.xml"))
say("Ben's 500 are", stage := coop.table("bank list")[-1]["stage"])
verdict(stage == "exported" and not is_paid, "500 coins are gone, and no bank gets their file", "he is paid")
