"""--ignore-followers does not end the wait while a lagging producer with a sound disk runs.

Three of four producers are restored. A follower has proved a later final block to the fourth and stopped.
The fourth passes that on, so they wait. The three start again with --ignore-followers, as their logs
advise, but the chain stays down. With --control the follower stops before it has shown anything.
"""

import time

from harness.case import CONTROL, WORK, say, verdict
from harness.changing import Changing
from harness.operating import lose_disks

net, restored, survivor, follower = Changing(4, 1), (0, 1, 2), 3, 4
assert net.reach(2, survivor)
net.stop(survivor)
net.json("backup", "--home", net.home(0), WORK / "backup")
last = net.height() + 30
assert net.reach(last, follower)
lose_disks(net, *restored)
if CONTROL:
    net.stop(follower)
net.start(survivor)
time.sleep(6)
net.stop(follower)
for i in restored:
    net.json("restore", "--home", net.home(i), WORK / "backup")
    net.start(i, trust_disk=True)
time.sleep(5)
net.stop(*restored)
net.options = ["--ignore-followers"]
for i in restored:
    net.start(i, trust_disk=True)
went_on = net.reach(last - 20, 0, 20)
say(net.states(), net.log(0, 2))
verdict(not went_on, "the producers still wait 20 s after --ignore-followers", "the producers go on")
