"""After a restore, an officer who approved the lost payout can approve its mistaken twin, and write its
files.

The clerk proposes a dividend by bank, and the night's backup is made. Ann approves, and then sees a wrong
date, so she revokes and the clerk proposes again. Ann and Bob approve that, the clerk writes its files, and
the bank pays. The restored chain lacks that payout, and has the mistaken one pending again. Ann's command,
which must pay nothing now, approves it without a word. Carol adds her approval, and Ann's `bank files` writes
new files, with new references, so the bank pays again. With --control Ann has never approved the mistaken
proposal, and her command refuses.

Promise: docs/tasks/bank-payouts.md, "The commands of everyone who proposed it, approved it or wrote its files
then pay no dividend or list". F3044's fix rests on that, since any two majorities share an officer. Cause:
crates/treasury/src/bank/records.rs, require_none_in_doubt, returns at once if the order is any one of the
doubts, whatever the others are. files.rs, write_files, does not ask for doubts at all.
"""

import os
import shutil
import time
from typing import Any

from harness.banks import Bank
from harness.case import CONTROL, WORK, verdict
from harness.coop import Coop, file
from harness.operating import lose_disks
from harness.operators import Operators

operators_state = os.environ["XDG_STATE_HOME"]


def sit_at(desk: str) -> None:
    """Each has a machine of their own, and gets the records from the clerk."""
    (folder := WORK / desk / "records").mkdir(parents=True, exist_ok=True)
    for record in WORK.glob("clerk/records/*.record") if desk != "clerk" else ():
        shutil.copy(record, folder)
    os.environ["MARROWGATE_RECORDS"], os.environ["XDG_STATE_HOME"] = str(folder), str(WORK / desk / "state")


def upload(folder: str) -> None:
    for path in (WORK / folder).glob("*.xml"):
        bank.pay(bank.read(path))


net, bank = Operators(1), Bank()
coop, (clerk, clerks_address) = Coop(net=net), net.officer()
coop.do("appoint", clerks_address, "--clerk")
keys = dict(zip(("ann", "bob", "carol"), (it[0] for it in net.board(coop.at, 3, 2)), strict=True))
details = file("details.csv", f"member,name,iban\n1001,Ada Obi,{bank.account(1)}\n")
dividend: tuple[Any, ...] = (
    "dividend",
    900,
    "--id",
    "d27",
    "--bank",
    details,
    "--bank-rows",
    1,
    *bank.payer,
    "--new",
    1,
)
wrong_day = time.strftime("%Y-%m-%d", time.gmtime(time.time() + 30 * 86_400))

sit_at("clerk")
mistaken = coop.do(*dividend, "--date", wrong_day, key=clerk)["proposal"]
os.environ["XDG_STATE_HOME"] = operators_state
net.json("backup", "--home", net.home(0), WORK / "nightly")
sit_at("ann")
if not CONTROL:
    coop.do("approve", mistaken, "--new", 1, key=keys["ann"])
coop.do("revoke", mistaken, key=keys["ann"])
sit_at("clerk")
right = coop.do(*dividend, key=clerk)["proposal"]
for officer in ("ann", "bob"):
    sit_at(officer)
    coop.do("approve", right, "--new", 1, key=keys[officer])
sit_at("clerk")
coop.do("bank files", "--id", "d27", "--out", WORK / "first", key=clerk)
upload("first")

os.environ["XDG_STATE_HOME"] = operators_state
lose_disks(net)
net.restore(0, WORK / "nightly")
net.start(0, trust_disk=True)
assert net.ready(0) == "ready"
coop.reconcile(keys["bob"], keys["carol"])

for officer in ("ann", "carol"):
    sit_at(officer)
    coop.run("approve", mistaken, "--new", 1, key=keys[officer])
sit_at("ann")
coop.run("bank files", "--id", "d27", "--out", WORK / "second", key=keys["ann"])
upload("second")
got = bank.balances[bank.account(1)] / 100
verdict(
    got > 300,
    f"an approver of the lost payout paid it again: a member has {got} of 300",
    "the bank paid once",
)
