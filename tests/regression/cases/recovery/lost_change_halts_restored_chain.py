"""A follower that comes back with a change of a lost branch halts the restored chain for good.

The producers change the price, lose their disks, and go on from an earlier backup. They make new blocks
final. Then a follower that was switched off returns. It stops with status 78, but first shows them the
handover of the lost change. They save it, enter an epoch that their chain never had, and take their own disks
for old ones. Emptying the follower does not help, and nor does the `--trust-disk` that their logs then
advise. With --control the lost branch has no change, and only the follower stops.
"""

import shutil
import time

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict
from harness.changing import Changing
from harness.runbook import meet, restart

net, producers, follower = Changing(4, 1, "100ms"), range(4), 4
net.reach(10)
net.json("backup", "--home", net.home(0), WORK / "backup")
net.reach(150)
assert CONTROL or net.change("--set", "unit_price=2")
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
    say(net.states()[:4], net.log(0))
    return moves


restart(net, producers)
assert all(net.whole(i) for i in producers) and goes_on()
say("the restored chain has made a payment final in block", net.json("transfer", someone("ann"), 5)["height"])
meet(net, follower)
time.sleep(3)
say("the follower is back:", net.states(), net.log(0))
net.stop(follower)
shutil.rmtree(net.home(follower) / "data")
verdict(
    not goes_on(),
    "the follower is gone, and the producers make no block",
    "the restored chain goes on",
)
