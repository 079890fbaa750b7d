"""A dividend by a named record date says "nothing was sent", yet is proposed, and so passes the guard after a
restore.

The clerk has proposed a dividend by bank and written its files, and the bank has paid. A restore loses it.
The clerk proposes it again, in coins, with --record. The command refuses with "nothing was sent", as it must.
But it has already put the proposal on the chain, which is all that a clerk ever does. Two officers who have
no notes, as in the console, approve what waits, and the member whom the bank has paid is paid again. With
--control the clerk leaves out --record.

Promise: docs/tasks/bank-payouts.md, "The commands of everyone who proposed it, approved it or wrote its files
then pay no dividend or list", and the command's own "nothing was sent". Cause:
crates/cli/src/commands/treasury/pay.rs, pay_all, awaits Named::approval (record_date.rs), which sends
`propose_dated`, before pay::approval and Desk::pay make any of their checks, require_none_lost among them.
"""

import os

from harness.banks import Bank
from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop, file
from harness.operating import lose_disks
from harness.operators import Operators

operators_state = os.environ["XDG_STATE_HOME"]


def sit_at(desk: str) -> None:
    os.environ["MARROWGATE_RECORDS"] = str(WORK / desk / "records")
    os.environ["XDG_STATE_HOME"] = str(WORK / desk / "state")


net, bank = Operators(1), Bank()
coop, (clerk, clerks_address) = Coop(net=net), net.officer()
coop.do("appoint", clerks_address, "--clerk")
ann, bob = (key for key, _ in net.board(coop.at, 3, 2)[:2])
coop.do("record-date", "--id", "2027", key=clerk)
net.json("backup", "--home", net.home(0), WORK / "nightly")

sit_at("office")
details = file("details.csv", f"member,name,iban\n1001,Ada Obi,{bank.account(1)}\n")
dividend = ("dividend", 900, "--id", "d27")
by_bank = ("--record", "2027", "--bank", details, "--bank-rows", 1, *bank.payer, "--new", 1)
proposal = coop.do(*dividend, *by_bank, key=clerk)["proposal"]
for officer in (ann, bob):
    coop.do("approve", proposal, "--new", 1, key=officer)
coop.do("bank files", "--id", "d27", "--out", WORK / "files", key=clerk)
os.environ["XDG_STATE_HOME"] = operators_state
lose_disks(net)
net.restore(0, WORK / "nightly")
net.start(0, trust_disk=True)
assert net.ready(0) == "ready"
coop.reconcile(ann, bob)

sit_at("office")
refusal = coop.run(*dividend, *["--record", "2027"] * (not CONTROL), key=clerk)
assert "nothing was sent" in refusal.stderr
sit_at("elsewhere")
waiting = coop.do("proposals", "--at", "confirmed")["proposals"]
say("these wait for the board:", [it["action"] for it in waiting])
for it in waiting:
    for officer in (ann, bob):
        coop.run("approve", it["proposal"], key=officer)
got = 300 + coop.coins(coop.account(1001))
verdict(
    got > 300,
    f"a refused command proposed the dividend, and a member has {got} of 300",
    "nothing was proposed",
)
