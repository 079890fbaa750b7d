"""F1604: after a restore, a member cancels a cash-out that the bank has paid, and has both the money and the
coins.

Ada asks for 300, the night's backup is made, and the next day's run pays her by bank. The chain is then
restored. Her request waits again, and she cancels it before the treasurer has put the run back. The
treasurer's put-back can then only name her as a lost request. With --control the backup is made after the
run.

Promise: docs/tasks/cash-outs.md, "no request is ever in two runs" and "none is ever credited twice". The same
page admits this as a race that the treasurer must win.

Cause: `cancel` (contracts/fund/src/cash_outs.rs) asks only for the stage `Asked`. It does not know that the
chain has lost blocks since the request was made. A member's own cancel of a request from before a lossy
restart could wait until an officer has exported, or has said that no run was lost.
"""

import re

from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop, file
from harness.operating import lose_disks
from harness.operators import Operators

net = Operators(1)
coop = Coop(net=net)
coop.do("dividend", 900, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
ada, account = coop.join(1001)
coop.do("cash-out", 300, "--account", account, key=ada)
reference = coop.table("bank list")[0]["reference"]
details = file("details.csv", "member,name,iban\n1001,Ada,NL91ABNA0417164300\n")
export = (details, "--id", "2027-05", "--payer", "Valley Co-op", "--iban", "DE89370400440532013000")

if not CONTROL:
    net.json("backup", "--home", net.home(0), WORK / "nightly")
assert coop.export(*export, "--out", WORK / "may.xml").returncode == 0
by_bank = sum(map(float, re.findall(r"<InstdAmt.*?>(.*?)<", (WORK / "may.xml").read_text())))
if CONTROL:
    net.json("backup", "--home", net.home(0), WORK / "nightly")
lose_disks(net)
net.restore(0, WORK / "nightly")
net.start(0, trust_disk=True)
assert net.ready(0) == "ready"

coop.run("cash-out", "--cancel", reference, "--account", account, key=ada)
if not CONTROL:
    coop.export(*export, "--out", WORK / "again.xml")
coop.reconcile()
coop.run("cash-out", "--cancel", reference, "--account", account, key=ada)
coins = coop.coins(account)
say(f"Ada has {by_bank} euros and {coins} coins, for a dividend of 300")
verdict(by_bank + coins > 300, "a member has both the bank's money and the coins", "she has only the money")
