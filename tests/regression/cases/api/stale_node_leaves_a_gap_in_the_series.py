"""After a restore, a payment through a node that is not current is paid again by its rerun elsewhere.

The office pays 10 without --id, and the chain is restored from a backup that lacks that payment. The office
pays it again while the chain stands still, and cannot print the outcome. Its node cannot say that a nonce is
unused, so the payment takes the place after the lost one. The rerun on a laptop finds the first place free,
and pays again. With --control the chain runs when the office pays.
"""

import os
import signal

from harness.case import CONTROL, WORK, spawn, verdict, wait_for
from harness.operating import lose_disks
from harness.operators import Operators
from harness.runbook import restart
from harness.signing import COIN

net = Operators(2)
payee = net.payee("payee")
net.json("backup", "--home", net.home(0), WORK / "backup")
net.json("transfer", payee, 10)
lose_disks(net)
for i in 0, 1:
    net.restore(i, WORK / "backup")
restart(net, (0, 1))
assert net.ready(0, 60) == "ready" and net.reach(net.height() + 2) and net.balance(payee) == 1
if not CONTROL:
    net.signal(signal.SIGSTOP, 1)
    wait_for(lambda: net.get("/v1/status")["stale"])
log = WORK / "office.log"
with open("/dev/full", "w") as full:
    office = spawn(*net.command("transfer", payee, 10), stdout=full, stderr=log.open("w"))
wait_for(lambda: any(it in log.read_text() for it in ("sending transaction", "waiting for a node")))
net.signal(signal.SIGCONT, 1)
assert office.wait(60) != 0 and net.balance(payee) == 10 * COIN + 1
os.environ["XDG_STATE_HOME"] = str(WORK / "laptop")
net.run("transfer", payee, 10)
verdict(net.balance(payee) > 10 * COIN + 1, "the rerun on the laptop paid again", "it was paid once")
