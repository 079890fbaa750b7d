"""A returning follower still halts a restored chain for good, once that has made a change of its own.

The producers change the price twice, lose their disks, and go on from an earlier backup with --trust-disk.
They then set the price that they had. That takes them out of the epoch in `gone-back`, so they believe
followers again. One that was switched off returns, and shows them the lost branch's second handover. They
enter an epoch that their chain never had, and take their disks for old ones. Neither a restart nor the
--trust-disk that their logs advise helps. With --control they do not set the price again.
"""

import shutil
import time

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict
from harness.changing import Changing
from harness.runbook import meet, restart

net, producers, follower = Changing(4, 1), range(4), 4
assert net.reach(10)
net.json("backup", "--home", net.home(0), WORK / "backup")
assert net.reach(40)
assert net.change("--set", "unit_price=2") and net.change("--set", "unit_price=3")
assert net.reach(net.height() + 5, follower)
net.stop(follower)
net.kill(*producers)
for i in producers:
    shutil.rmtree(net.home(i) / "data")
    net.json("restore", "--home", net.home(i), WORK / "backup")


def goes_on() -> bool:
    """Stops and starts the producers, and says whether blocks become final."""
    net.stop(*producers)
    for i in producers:
        net.start(i)
    moves = net.ready(0, 15) == "ready" and net.reach(net.height() + 5, seconds=10)
    say(net.states()[:4], net.log(0, 2))
    return moves


restart(net, producers)
assert all(net.whole(i) for i in producers) and goes_on()
assert CONTROL or net.change("--set", "unit_price=3")
say("the restored chain has made a payment final in block", net.json("transfer", someone("ann"), 5)["height"])
meet(net, follower)
time.sleep(3)
say("the follower is back:", net.states(), net.log(0, 2))
net.stop(follower)
verdict(
    not goes_on(),
    "the follower is gone, and the producers make no block",
    "the restored chain goes on",
)
