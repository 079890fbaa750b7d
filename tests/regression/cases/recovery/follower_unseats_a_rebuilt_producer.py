"""A follower of a given-up branch takes a sound producer out of the restored chain, which then halts.

A change seats a fifth producer. All four lose their disks. Three go on from an earlier backup, and the
fourth catches up from them on an empty disk. After a power cut it is up first, with a follower that has
been off since the loss. It believes that follower's change, since it has never gone back itself. Two of the
others then start, but no block is made. With --leaver the change has removed the fourth. With --control the
follower stays off.
"""

import sys

from harness.case import CONTROL, WORK, say, verdict
from harness.changing import Changing
from harness.operating import lose_disks
from harness.runbook import follow, meet, restart

net, restored, rebuilt, follower = Changing(4, 2, "100ms"), (0, 1, 2), 3, 5
assert net.reach(10)
net.json("backup", "--home", net.home(0), WORK / "backup")
seats = ("--remove", "node3") if "--leaver" in sys.argv else ("--add", net.home(4) / "card.json")
assert net.reach(200) and net.change(*seats) and net.reach(net.height() + 5, follower)
net.kill(*range(6))
lose_disks(net, *range(4))
for i in restored:
    net.json("restore", "--home", net.home(i), WORK / "backup")
restart(net, restored)
assert all(net.whole(i) for i in restored)
follow(net, rebuilt)
assert net.whole(rebuilt) and net.reach(net.height() + 5, rebuilt)
height = net.height() + 10
net.kill(*range(4))
net.start(rebuilt)
if not CONTROL:
    meet(net, follower)
    say(net.states(), net.log(rebuilt, 3), net.log(follower))
    net.kill(follower)
net.start(0)
net.start(1)
goes_on = net.reach(height, seconds=25)
say(net.states(), net.log(rebuilt, 4), net.log(0, 2))
verdict(not goes_on, "three of four producers run, and make no block final", "the restored chain goes on")
