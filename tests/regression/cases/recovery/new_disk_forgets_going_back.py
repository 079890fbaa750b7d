"""A returning follower still halts a restored chain for good, if its seed has no file `gone-back`.

The producers change the price, and lose their disks. Three go on from an earlier backup with --trust-disk.
The fourth then joins them on an empty disk, which needs no --trust-disk, so it never writes `gone-back`. A
follower that was switched off returns, and shows it the lost change. It passes that on, and the others
believe a producer. With --control the fourth is started with a --trust-disk that it does not need.
"""

import shutil
import time

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict
from harness.changing import Changing

net, producers, follower = Changing(4, 1, start=False), range(4), 4
net.set_seeds(follower, 3)
net.up()
assert net.reach(10)
net.json("backup", "--home", net.home(0), WORK / "backup")
assert net.reach(40) and net.change("--set", "unit_price=2")
assert net.reach(net.height() + 5, follower)
net.stop(follower)
net.kill(*producers)
for i in producers:
    shutil.rmtree(net.home(i) / "data")
for i in range(3):
    net.json("restore", "--home", net.home(i), WORK / "backup")
    net.start(i, trust_disk=True)
assert all(net.whole(i) for i in range(3))
net.start(3, trust_disk=CONTROL)
assert net.whole(3)
say("the restored chain has made a payment final in block", net.json("transfer", someone("ann"), 5)["height"])
# The follower may meet the conflict, and stop, before it has shown the change.
for _ in range(8):
    net.start(follower)
    until(lambda: not net.alive(follower), 10)
    if net.alive(follower) or "a change of the chain is final" in net.whole_log(3):
        break
time.sleep(3)
say("the follower is back:", net.states(), net.log(0, 2))
net.stop(follower)


def goes_on(trust_disk: bool) -> bool:
    net.stop(*producers)
    for i in producers:
        net.start(i, trust_disk=trust_disk)
    moves = net.ready(0, 25 if trust_disk else 15) == "ready" and net.reach(net.height() + 5, seconds=10)
    say(f"started {'with' if trust_disk else 'without'} --trust-disk:", net.states()[:4], net.log(0, 2))
    return moves


verdict(
    not goes_on(trust_disk=False) and not goes_on(trust_disk=True),
    "the follower is gone, and the producers make no block, even with --trust-disk",
    "the restored chain goes on",
)
