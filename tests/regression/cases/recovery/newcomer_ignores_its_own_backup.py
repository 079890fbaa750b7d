"""A producer that joined after the genesis takes `--trust-disk`, though its continuous backup has later
blocks.

A second producer gets its seat, and keeps a continuous backup. A single backup is made, and later a payment
becomes final. Both disks are lost. Only the first producer is restored, from the single backup. The second
should now refuse to start, but on an empty disk it begins as a follower, which is not checked. It then helps
the chain to go on without the payment. With --control both are in the genesis.
"""

import shutil

from harness.addresses import someone
from harness.case import CONTROL, WORK, verdict, wait_for
from harness.changing import Changing
from harness.runbook import restart

net, ann = Changing(2, 0, start=False) if CONTROL else Changing(1, 1, start=False), someone("ann")
net.back_up_to(1, WORK / "continuous")
net.up()
assert CONTROL or net.change("--add", net.home(1) / "card.json")
assert net.reach(net.height() + 3)
net.json("backup", "--home", net.home(0), WORK / "single")
paid = net.json("transfer", ann, 5)["height"]
wait_for(lambda: net.metrics(1).get("backup_height", 0) >= paid)
net.kill(0, 1)
for i in (0, 1):
    shutil.rmtree(net.home(i) / "data")
net.json("restore", "--home", net.home(0), WORK / "single")
refused = net.run("chain", "restart", "card", *net.stopped(1), "--out", WORK / "card")
if refused.returncode == 0 or "marrowgate restore" not in refused.stderr:
    verdict(True, "the chain goes on without the payment")
net.restore(1, WORK / "continuous")
restart(net, (0, 1))
assert net.ready(0, 20) == "ready" and net.reach(paid + 3, seconds=10)
verdict(not net.balance(ann), "the chain goes on without the payment", "the payment is not given up")
