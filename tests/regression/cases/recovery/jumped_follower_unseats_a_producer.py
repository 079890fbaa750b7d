"""A follower of a given-up branch that joined by a state sync takes a rebuilt producer out of the chain.

As in recovery/follower_unseats_a_rebuilt_producer, but the follower joined late, so it has no hash at the
producer's height and finds no conflict. With --control it has run every block.
"""

from harness.case import CONTROL, WORK, say, verdict
from harness.changing import Changing
from harness.operating import lose_disks
from harness.runbook import follow, meet, restart

net, restored, rebuilt, follower = Changing(4, 2, "50ms"), (0, 1, 2), 3, 5
assert net.reach(10)
net.json("backup", "--home", net.home(0), WORK / "backup")
if not CONTROL:
    lose_disks(net, follower)
assert net.reach(1200, seconds=200) and net.change("--add", net.home(4) / "card.json")
if not CONTROL:
    net.set(follower, "committee", f'"{net.pin()}"')
    net.start(follower)
assert net.reach(net.height() + 5, follower)
say(net.get("/v1/holdings", follower))
net.kill(*range(6))
lose_disks(net, *range(4))
for i in restored:
    net.json("restore", "--home", net.home(i), WORK / "backup")
restart(net, restored)
assert all(net.whole(i) for i in restored)
follow(net, rebuilt)
assert net.whole(rebuilt) and net.reach(net.height() + 5, rebuilt)
height = net.height() + 20
net.kill(*range(4))
net.start(rebuilt)
meet(net, follower)
say(net.states(), net.log(rebuilt, 3), net.log(follower))
net.kill(follower)
net.start(0)
net.start(1)
goes_on = net.reach(height, seconds=25)
say(net.states(), net.log(rebuilt, 4))
verdict(not goes_on, "three of four producers run, and make no block final", "the restored chain goes on")
