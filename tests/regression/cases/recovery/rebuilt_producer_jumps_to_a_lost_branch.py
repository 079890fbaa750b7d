"""A producer that joined a restored chain on an empty disk gives up its final blocks for the lost branch.

Three producers go on from a backup of before a newcomer was seated. The fourth comes later, and recovers from
them. While two others restart, it believes the lost newcomer, which is in nobody's seeds, and jumps to its
state. With --control the newcomer stays off.
"""

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict, wait_for
from harness.changing import Changing
from harness.operating import lose_disks
from harness.runbook import join, meet, restart

net, restored, rebuilt, newcomer = Changing(4, 1, "50ms"), (0, 1, 2), 3, 4
assert net.reach(10)
net.json("backup", "--home", net.home(0), WORK / "backup")
lose_disks(net, newcomer)
assert net.reach(1200, seconds=200)
net.stop(rebuilt)  # With a vote on the lost branch it might see that, and exit.
net.start(newcomer)
assert net.ready(newcomer) == "ready" and net.change("--add", net.home(newcomer) / "card.json")
wait_for(lambda: net.metrics(newcomer).get("voting") == 1 and net.whole(newcomer))
assert net.reach(net.height() + 20, newcomer)
net.kill(*range(5))
lose_disks(net, *range(4))
for i in restored:
    net.json("restore", "--home", net.home(i), WORK / "backup")
hash = restart(net, restored)["hash"]
assert all(net.whole(i) for i in restored) and net.reach(net.height() + 3)
net.stop(*restored)
join(net, rebuilt, hash)
for i in range(4):
    net.start(i)
assert all(net.whole(i) for i in range(4))
ann = someone("ann")
paid = net.json("transfer", ann, 5)
if not CONTROL:
    meet(net, newcomer)
assert net.reach(net.height() + 5, rebuilt)
net.stop(1, 2)
aside = until(lambda: net.files(rebuilt, "aside-*"), 40)
for i in 1, 2:
    net.start(i)
goes_on = net.reach(net.height() + 100, seconds=25)
say("the restored chain goes on:", goes_on, net.states(), net.log(rebuilt, 9), net.log(0, 4))
say("paid in block", paid["ended_height"], net.get(f"/v1/accounts/{ann}", rebuilt))
verdict(aside or not goes_on, "a rebuilt producer has set its final blocks aside", "it keeps its blocks")
