"""Release 0.4.0 pays Ada in May's run and Ben in June's. The chain is restored from a backup with both
requests and neither run, and upgraded. The refusal names only May's record. The manual's steps for it say to
compare May's file with `bank list`, and to "cancel every other request that waits". That refunds Ben, whom
the bank has paid. Only then does the command mention June's record. With --control the new release wrote
both.
"""

import re

from harness.case import BINARY, CONTROL, WORK, fourth_release, say, verdict
from harness.coop import Coop, file
from harness.operating import lose_disks
from harness.operators import Operators

PAYER = ("--payer", "Valley Co-op", "--iban", "DE89370400440532013000")
net = Operators(1, binary=BINARY if CONTROL else fourth_release())
coop = Coop(net=net)
coop.do("dividend", 1800, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
(ada, adas), (ben, bens) = coop.join(1001), coop.join(1002)
details = file("details.csv", "member,name,iban\n1001,Ada,NL91ABNA0417164300\n1002,Ben,BE68539007547034\n")
coop.do("cash-out", 50, "--account", adas, key=ada)
# A run has one currency, so these requests need two.
coop.do("bank offer", "--currency", "USD")
coop.do("cash-out", 600, "--account", bens, key=ben)
net.json("backup", "--home", net.home(0), WORK / "nightly")
for id in "may", "june":
    assert coop.export(details, "--id", id, "--out", WORK / f"{id}.xml", *PAYER).returncode == 0
lose_disks(net)
net.restore(0, WORK / "nightly")
net.start(0, trust_disk=True)
assert net.ready(0) == "ready"
net.json("transfer", coop.at, 1)
net.upgrade()

for id in "may", "june":
    terms = (details, "--id", id, "--out", WORK / f"not-for-the-bank-{id}.xml", *PAYER)
    named = dict(re.findall(r"(bank-run-(\w+)-\w+\.json)", coop.export(*terms).stderr))
    for record in named:
        (WORK / record).rename((WORK / record).with_suffix(".lost"))
    files = "".join((WORK / f"{it}.xml").read_text() for it in named.values())
    asked = [it["reference"] for it in coop.table("bank list") if it["stage"] == "asked"]
    others = [it for it in asked if f">{it}<" not in files]
    if others != asked:
        for reference in others:
            coop.run("cash-out", "--cancel", reference)
        coop.export(*terms)
say("the bank paid Ben 600, and he holds", coop.coins(bens))
verdict(coop.coins(bens) > 0, "the manual's steps refunded a paid request", "he was paid once")
