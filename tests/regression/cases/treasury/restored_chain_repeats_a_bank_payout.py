"""A chain is restored from a backup that is older than a dividend whose files the bank has had. Nothing may
be paid to members until that is put back, with the amounts and the files that it had, although the shares
have changed. With --control the backup is made after the dividend.
"""

import os
import re

from harness.case import CONTROL, WORK, verdict
from harness.coop import Coop, file
from harness.operating import lose_disks
from harness.operators import Operators

os.environ["MARROWGATE_RECORDS"] = str(WORK / "records")
net = Operators(1)
coop = Coop(net=net)
details = file("details.csv", "member,name,iban\n1001,Ada,NL91ABNA0417164300\n1002,Ben,BE68539007547034\n")
payer = ("--payer", "Co-op", "--iban", "DE89370400440532013000")
bank = ("--bank", details, "--bank-rows", 2, *payer, "--new", 2)


def files(folder: str) -> str:
    coop.do("bank files", "--id", "d", "--out", WORK / folder)
    return "".join(path.read_text() for path in sorted((WORK / folder).iterdir()))


if CONTROL:
    coop.do("dividend", 900, "--id", "d", *bank)
net.json("backup", "--home", net.home(0), WORK / "nightly")
coop.do("dividend", 900, "--id", "d", *bank)
first = files("first")
lose_disks(net)
net.restore(0, WORK / "nightly")
net.start(0, trust_disk=True)
assert net.ready(0) == "ready"
coop.reconcile()

coop.do("move-shares", 1001, 1003, 5, "--id", "gift")
assert CONTROL or "bank put-back --id d" in coop.run("dividend", 900, "--id", "e", "--dry-run").stderr
for again in ((), bank):
    said = coop.run("dividend", 900, "--id", "d", *again).stderr
    assert CONTROL or "bank put-back --id d" in said or coop.coins(coop.account(1001)) > 0
if not CONTROL and not coop.do("show")["dividends"]:
    coop.do("bank put-back", "--id", "d", "--new", 2)
    assert coop.do("bank put-back", "--id", "d", "--new", 2)["decision"] == "already_done"
    assert files("second") == first
    assert [float(row["dividends"]) for row in coop.table("totals")] == [300, 300, 300]
    bens = re.findall(r"<EndToEndId>(.*?)<", first)[first.index("Ben") > first.index("Ada")]
    coop.do("bank return", bens, "--of", "d", "--rows", 1, "--total", 300, "--id", "r")
    assert coop.coins(coop.account(1002)) == 300
coins = [coop.coins(coop.account(member)) for member in (1001, 1003)]
verdict(coins != [0, 300], "a member whom the bank has paid was paid again", "everyone has their part once")
