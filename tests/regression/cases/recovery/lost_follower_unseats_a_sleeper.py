"""A follower of a given-up branch takes a producer that was off since before the backup out of the chain.

The fourth producer is off while a backup is made, a fifth is seated, and the others go on from that backup.
After a power cut it is up first, with a follower that has been off since the loss. Its final block is on both
branches, so the follower finds no conflict, and it believes the lost change. With --leaver the change has
removed it. With --empty it has a new disk. With --control the follower stays off.
"""

import sys

from harness.case import CONTROL, WORK, say, verdict
from harness.changing import Changing
from harness.operating import lose_disks
from harness.runbook import join, meet, restart

net, restored, sleeper, follower = Changing(4, 2, "100ms"), (0, 1, 2), 3, 5
assert net.reach(5)
net.stop(sleeper)
assert net.reach(net.height() + 5)
net.json("backup", "--home", net.home(0), WORK / "backup")
seats = ("--remove", "node3") if "--leaver" in sys.argv else ("--add", net.home(4) / "card.json")
assert net.reach(200) and net.change(*seats) and net.reach(net.height() + 5, follower)
net.kill(*range(6))
lose_disks(net, *restored, *[sleeper] * ("--empty" in sys.argv))
for i in restored:
    net.json("restore", "--home", net.home(i), WORK / "backup")
hash = restart(net, restored)["hash"]
assert all(net.whole(i) for i in restored) and net.reach(net.height() + 10)
height = net.height() + 10
net.kill(*restored)
join(net, sleeper, hash)
net.start(sleeper)
if not CONTROL:
    meet(net, follower)
    say(net.states(), net.log(sleeper, 3), net.log(follower))
    net.kill(follower)
for i in restored:
    net.start(i)
say("with all four:", net.reach(height, seconds=25), net.whole(sleeper, 10), net.states())
height = net.height() + 20
net.stop(2)
goes_on = net.reach(height, seconds=25)
say(net.states(), net.log(sleeper, 6), net.log(0, 3))
verdict(not goes_on, "three of four producers run, and make no block final", "the restored chain goes on")
