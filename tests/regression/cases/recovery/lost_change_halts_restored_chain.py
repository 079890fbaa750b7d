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
from harness.case import CONTROL, WORK, say, until, verdict
from harness.changing import Changing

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


def goes_on(trust_disk: bool) -> bool:
    """Restarts the producers, and says whether blocks become final."""
    net.stop(*producers)
    for i in producers:
        net.start(i, trust_disk=trust_disk)
    moves = net.ready(0, 30 if trust_disk else 15) == "ready" and net.reach(net.height() + 5, seconds=10)
    say(f"started {'with' if trust_disk else 'without'} --trust-disk:", net.states()[:4], net.log(0))
    return moves


assert goes_on(trust_disk=True) and all(net.whole(i) for i in producers) and goes_on(trust_disk=False)
say("the restored chain has made a payment final in block", net.json("transfer", someone("ann"), 5)["height"])
net.start(follower)
until(lambda: not net.alive(follower), 10)
time.sleep(3)
say("the follower is back:", net.states(), net.log(0))
net.stop(follower)
shutil.rmtree(net.home(follower) / "data")
verdict(
    not goes_on(trust_disk=False) and not goes_on(trust_disk=True),
    "the follower is gone, and the producers make no block, even with --trust-disk",
    "the restored chain goes on",
)
