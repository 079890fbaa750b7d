"""F3044: after a restore, officers who have no notes pay a dividend again that the bank has paid.

Five officers, of whom any two decide, work on machines of their own. Ann and Bob pay a dividend by bank, and
the bank pays Ada. The chain is restored from the night's backup. Cy and Di see that the members' coins are
missing, and pay the dividend under the same id. Nothing warns them that the chain has lost blocks, and Ada is
paid twice. With --control the backup is made after the dividend.

Promise: docs/reference/treasury.md, "each id is paid at most once". docs/tasks/bank-payouts.md admits the
gap.

Cause: the only guard is a note on the machines of those who took part (crates/treasury/src/bank/records.rs).
`decide` (contracts/fund/src/lib.rs) pays on after a restart that declares a loss. It could refuse dividends
and lists from then on, until the board has put back its lost payouts or has said that there are none.
"""

import os
import shutil

from harness.banks import Bank
from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop, file
from harness.operating import lose_disks
from harness.operators import Operators


def sit_at(desk: str) -> None:
    os.environ["MARROWGATE_RECORDS"] = str(WORK / desk / "records")
    os.environ["XDG_STATE_HOME"] = str(WORK / desk / "state")


def back_up() -> None:
    os.environ["XDG_STATE_HOME"] = operators_state
    net.json("backup", "--home", net.home(0), WORK / "nightly")


net, bank, operators_state = Operators(1), Bank(), os.environ["XDG_STATE_HOME"]
coop = Coop(net=net)
ann, bob, cy, di, _ = (it[0] for it in net.board(coop.at, 5, 2))
details = file("details.csv", "member,name,iban\n1001,Ada,NL91ABNA0417164300\n")
if not CONTROL:
    back_up()
sit_at("ann")
by_bank = ("--bank", details, "--bank-rows", 1, *bank.payer, "--new", 1)
proposal = coop.do("dividend", 900, "--id", "d27", *by_bank, key=ann)["proposal"]
shutil.copytree(WORK / "ann/records", WORK / "bob/records")
sit_at("bob")
coop.do("approve", proposal, "--new", 1, key=bob)
coop.do("bank files", "--id", "d27", "--out", WORK / "files", key=bob)
for it in (WORK / "files").glob("*.xml"):
    bank.pay(bank.read(it))
if CONTROL:
    back_up()

os.environ["XDG_STATE_HOME"] = operators_state
lose_disks(net)
net.restore(0, WORK / "nightly")
net.start(0, trust_disk=True)
assert net.ready(0) == "ready"
for desk, key in (("cy", cy), ("di", di)):
    sit_at(desk)
    coop.run("dividend", 900, "--id", "d27", key=key)

euros, coins = sum(bank.balances.values()) / 100, coop.coins(coop.account(1001))
say(f"Ada has {euros} euros and {coins} coins, for a dividend of 300")
assert euros == 300
if not (coins or CONTROL):
    sit_at("bob")
    assert "put-back --id d27" in coop.run("reconcile", key=bob).stderr
    proposal = coop.do("bank put-back", "--id", "d27", "--new", 1, key=bob)["proposal"]
    shutil.copytree(WORK / "bob/records", WORK / "cy/records", ignore=shutil.ignore_patterns("*.written"))
    sit_at("cy")
    coop.do("approve", proposal, "--new", 1, key=cy)
    coop.do("approve", coop.do("reconcile", key=cy)["proposal"], key=di)
    for key in (cy, di):
        assert coop.run("dividend", 900, "--id", "d27", key=key).returncode
        coop.do("dividend", 30, "--id", "next", key=key)
    assert [coop.coins(coop.account(it)) for it in (1001, 1002)] == [10, 310]
verdict(coins > 0, "a member whom the bank has paid was paid again", "she has her part once")
