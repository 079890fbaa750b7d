"""After a restore, a follower calls abandoned confirmed blocks current, and denies those of the live chain.

Two of five producers are down, so blocks are confirmed but not final. The other three lose their disks, and
are restored from a backup that has every final block. A follower is down meanwhile. When it returns, its own
rounds are higher than the new ones, so it takes every word for one that it has reached.

With --control the follower goes down at the start of the stall.
"""

import shutil
import time

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict
from harness.loopback import http
from harness.net import Net
from harness.runbook import follow, restart

net, payee = Net(5, 1), someone("payee")
assert net.reach(5, 5)
net.kill(3, 4)
time.sleep(2)
assert net.run("backup", "--home", net.home(0), WORK / "backup").returncode == 0
net.kill(*[5] * CONTROL)
time.sleep(25)
net.kill(0, 1, 2, 5)
for i in range(3):
    shutil.rmtree(net.home(i) / "data")
    net.restore(i, WORK / "backup")
restart(net, range(3), without=(3, 4))
assert net.ready(0) == "ready"
time.sleep(4)
net.start(5)
net.json("transfer", payee, 5, "--wait", "confirmed")
time.sleep(6)
path = f"/v1/accounts/{payee}?at=confirmed&max_age_ms=0"
(_, true), (status, shown) = http(net.api(0) + path), http(net.api(5) + path)
say("a producer:", true)
say("the follower:", status, shown, "and its health is", http(net.api(5) + "/v1/health?at=confirmed")[0])
is_wrong = status == 200 and shown["balance"] != true["balance"]
follow(net, 5)
assert until(lambda: http(net.api(5) + path)[1].get("balance") == true["balance"], 30), net.log(5, 3)
verdict(is_wrong, "with max_age_ms=0 it lacks a payment that was confirmed 6 s ago", "it misleads nobody")
