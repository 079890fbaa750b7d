"""A founder that is restored from a backup of when it was alone replaces the grown chain's final blocks.

It is given --trust-disk before any other producer runs. Its marks show that it has voted in a later epoch,
but it goes on alone. By all steps of a restart it must do so. With --control it is not given --trust-disk.
"""

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict
from harness.changing import Changing
from harness.operating import lose_disks
from harness.runbook import restart

net = Changing(1, 2)
assert net.reach(5)
net.json("backup", "--home", net.home(0), WORK / "backup")
for i in (1, 2):
    assert net.change("--add", net.home(i) / "card.json")
height = net.json("transfer", someone("ann"), 5)["ended_height"]
net.kill(0, 1, 2)
lose_disks(net, 0)
net.restore(0, WORK / "backup")
net.start(0, trust_disk=not CONTROL)
goes_on = net.ready(0, 20) == "ready"
say(net.state(0), net.log(0, 4))
net.kill(0)
restart(net, [0])
assert net.reach(height)
verdict(goes_on, "a final block was replaced", "the founder waits")
