"""A rerun without --id pays twice if its node is cut off, and has missed the deposit that funds the payment.

An account is filled with 1,000 coins, and a job pays 10 of them. The job's second try has a new container,
and meets a follower that was cut off before the deposit. payments.md says that such a job cannot pay twice.
But the command takes the follower's old balance to mean that the payment empties the account, and so draws a
new name. When the link is back, that is paid too. With --control the follower has seen the deposit.
"""

import os
import subprocess

from harness.case import CONTROL, WORK, say, spawn, verdict, wait_for
from harness.laggard import Laggard
from harness.signing import COIN

link = Laggard()
net = link.net
payee, (key, payer) = net.payee("supplier"), net.user(1000 if CONTROL else 1)
assert net.reach(net.height(), 1)
link.cut = True
wait_for(lambda: net.get("/v1/status", 1)["stale"])
net.json("transfer", payer, 1000)
with open("/dev/full", "w") as full:
    assert subprocess.run(net.command("transfer", payee, 10, key=key), stdout=full).returncode != 0
assert net.balance(payee) == 10 * COIN + 1

os.environ["XDG_STATE_HOME"] = str(WORK / "second-container")
log = WORK / "rerun.log"
with open(log, "w") as out:
    rerun = spawn(*net.command("transfer", payee, 10, key=key, api=net.api(1)), stdout=out, stderr=out)
wait_for(lambda: "sending transaction" in log.read_text() or rerun.poll() is not None)
link.cut = False
say("the rerun exits with", rerun.wait(150), log.read_text())
assert net.reach(net.height() + 3)
paid = net.balance(payee) // COIN
verdict(paid > 10, f"the rerun paid again: the payee has {paid}", "it was paid once")
