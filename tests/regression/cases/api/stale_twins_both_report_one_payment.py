"""Two machines that pay through a cut-off node each report a new payment, and only one is made.

The follower has missed the deposit that funds a key's account. So neither command draws a mark, both keep the
series' name, and they sign the very same transaction. payments.md says that a command without --id never
reports another's payment as its own. With --control the follower has seen the deposit, and the loser says
that it paid nothing.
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
command = net.command("transfer", payee, 10, key=key, api=net.api(1))
logs, runs = [WORK / "first.log", WORK / "second.log"], []
for log in logs:
    state = os.environ | {"XDG_STATE_HOME": str(log.with_suffix(""))}
    runs.append(spawn(*command, stdout=log.open("w"), stderr=subprocess.STDOUT, env=state))
wait_for(lambda: all("sending transaction" in log.read_text() for log in logs))
link.cut = False
reported = [run.wait(120) for run in runs].count(0)
say(*(log.read_text() for log in logs))
assert net.reach(net.height() + 3)
paid = net.balance(payee) // (10 * COIN)
verdict(reported > paid, "two commands each reported a new payment, and one was made", "each report is true")
