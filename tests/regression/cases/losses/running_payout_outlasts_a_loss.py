"""A dividend in coins runs when the backup is made. The board then stops it, and pays it by bank instead.

A restore loses both. The first dividend is still frozen in the restored chain, so it runs to its end, and the
member whom the bank has paid gets coins too. With --control the backup is made after the bank's dividend.
"""

import os

from harness.banks import Bank
from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop, file
from harness.operating import lose_disks
from harness.operators import Operators

MEMBERS = 3_000
os.environ["MARROWGATE_RECORDS"] = str(WORK / "records")
net, bank = Operators(1, sets=["block_units=500", "max_live=2"], settings=["chain.archive=true"]), Bank()
coop = Coop(members=MEMBERS, net=net)
running = net.begin("running", *coop.words("dividend", MEMBERS, "--id", "in-coins"))
assert net.reach(net.height() + 3)
if not CONTROL:
    net.json("backup", "--home", net.home(0), WORK / "nightly")
coop.do("stop")
assert net.ended(running)["status"] == "failed"
details = file("details.csv", f"member,name,iban\n1001,Ada Obi,{bank.account(1)}\n")
coop.do("dividend", MEMBERS, "--id", "by-bank", "--bank", details, "--bank-rows", 1, *bank.payer, "--new", 1)
coop.do("bank files", "--id", "by-bank", "--out", WORK / "files")
bank.pay(bank.read(next((WORK / "files").iterdir())))
if CONTROL:
    net.json("backup", "--home", net.home(0), WORK / "nightly")

lose_disks(net)
net.restore(0, WORK / "nightly")
net.start(0, trust_disk=True)
assert net.ready(0) == "ready"
say("the first dividend has", net.ended(running)["status"])
assert net.reach(net.height() + 3)
trust = ("--genesis", net.home(0) / "genesis.json", "--committee", net.get("/v1/chain")["committee"])
assert net.run("audit", *trust).returncode == 0
got = coop.coins(coop.account(1001)) + bank.balances[bank.account(1)] / 100
verdict(got > 1, f"a payout that had been stopped was paid, and a member has {got} of 1", "it stayed stopped")
