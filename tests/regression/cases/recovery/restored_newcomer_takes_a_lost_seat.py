"""A restored newcomer, whose seat the restore has lost, takes that seat on a stray follower's word.

The producers go on from a backup of before the newcomer was seated. It is restored too, gets --trust-disk
like every producer, and follows the restored chain. The producers are restarted. Meanwhile a follower that
has been off since the loss dials it, and it believes the lost change, though that conflicts with its own
final blocks. It then follows nothing and answers 503 until it is restarted, and names no conflict. With
--control the stray follower stays off.
"""

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict
from harness.changing import Changing
from harness.operating import lose_disks
from harness.runbook import follow, meet, restart

net, producers, newcomer, stray = Changing(4, 2, "100ms"), range(4), 4, 5
assert net.reach(10)
net.json("backup", "--home", net.home(0), WORK / "backup")
assert net.reach(200) and net.change("--add", net.home(newcomer) / "card.json")
assert net.reach(net.height() + 5, stray)
net.kill(*range(6))
lose_disks(net, *producers, newcomer)
for i in range(6):
    net.set_seeds(i, *producers, newcomer)
for i in (*producers, newcomer):
    net.json("restore", "--home", net.home(i), WORK / "backup")
restart(net, producers)
assert all(net.whole(i) for i in producers)
follow(net, newcomer)
assert net.reach(net.json("transfer", someone("ann"), 5)["ended_height"] + 2, newcomer)
height = net.height() + 50
net.stop(*producers)
if not CONTROL:
    meet(net, stray)
    net.kill(stray)
for i in producers:
    net.start(i)
assert net.reach(height)
follows = net.reach(height, newcomer, 30)
say(net.states(), net.whole_log(newcomer))
verdict(not follows, "the newcomer has taken a lost seat, and follows the chain no more", "it follows")
