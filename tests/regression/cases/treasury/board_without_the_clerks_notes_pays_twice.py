"""A clerk writes a dividend's files on a machine of their own, and the chain is then restored from an older
backup. An officer who approved the dividend, but lacks the clerk's notes, must not pay it again.
With --control the backup is made after the dividend.
"""

import os
import shutil

from harness.case import CONTROL, WORK, verdict
from harness.coop import Coop, file
from harness.operating import lose_disks
from harness.operators import Operators


def sit_at(desk: str) -> None:
    os.environ["MARROWGATE_RECORDS"] = str(WORK / desk / "records")
    os.environ["XDG_STATE_HOME"] = str(WORK / desk / "state")


net = Operators(1)
coop = Coop(net=net)
details = file("details.csv", "member,name,iban\n1001,Ada,NL91ABNA0417164300\n")
payer = ("--payer", "Co-op", "--iban", "DE89370400440532013000")
if not CONTROL:
    net.json("backup", "--home", net.home(0), WORK / "nightly")
operators_state = os.environ["XDG_STATE_HOME"]
sit_at("officer")
coop.do("dividend", 900, "--id", "d", "--bank", details, "--bank-rows", 1, *payer, "--new", 1)
shutil.copytree(WORK / "officer/records", WORK / "clerk/records")
sit_at("clerk")
coop.do("bank files", "--id", "d", "--out", WORK / "files")

os.environ["XDG_STATE_HOME"] = operators_state
if CONTROL:
    net.json("backup", "--home", net.home(0), WORK / "nightly")
lose_disks(net)
net.restore(0, WORK / "nightly")
net.start(0, trust_disk=True)
assert net.ready(0) == "ready"
coop.reconcile()

sit_at("officer")
said = coop.run("dividend", 900, "--id", "d").stderr
is_paid_twice = coop.coins(coop.account(1001)) > 0
if not is_paid_twice and not CONTROL:
    assert "Ask whoever writes the bank's files" in said
    sit_at("clerk")
    coop.do("bank put-back", "--id", "d", "--new", 1)
    sit_at("officer")
if not is_paid_twice:
    coop.do("dividend", 30, "--id", "next")
    assert [coop.coins(coop.account(member)) for member in (1001, 1003)] == [10, 310]
verdict(is_paid_twice, "a member whom the bank has paid was paid again", "everyone has their part once")
