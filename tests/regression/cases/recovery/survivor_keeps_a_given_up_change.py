"""A restart does not end the wait if a lagging producer has been shown a later change.

Three of four producers are restored. A follower has shown a later change of the price to the fourth, and
stopped. They restart the chain without its blocks. With --seats the change adds a producer. The chain then
makes another change, which the fourth must follow. With --control the follower stops before it has shown
anything.
"""

import sys
import time

from harness.case import CONTROL, WORK, say, until, verdict
from harness.changing import Changing
from harness.operating import lose_disks
from harness.runbook import restart

net, restored, survivor, follower, newcomer = Changing(4, 2), (0, 1, 2), 3, 4, 5
assert net.reach(2, survivor)
net.stop(survivor)
net.json("backup", "--home", net.home(0), WORK / "backup")
assert net.reach(net.height() + 100)
seats = ("--add", net.home(newcomer) / "card.json")
assert net.change(*(seats if "--seats" in sys.argv else ("--set", "unit_price=2")))
assert net.reach(net.height() + 5, follower)
net.kill(newcomer)
lose_disks(net, *restored)
if CONTROL:
    net.stop(follower)
net.start(survivor)
until(lambda: "a change of the chain is final" in net.whole_log(survivor), 8)
net.stop(follower)
for i in restored:
    net.restore(i, WORK / "backup")
    net.start(i)
time.sleep(8)
net.stop(*restored)
restart(net, range(4))
went_on = until(lambda: all(net.state(i).startswith("ready") and net.height(i) > 20 for i in range(4)), 30)
say(net.states(), net.log(0, 2), net.log(survivor, 4))
if not went_on:
    verdict(True, "some producers still wait 30 s after their restart")
assert net.change("--set", "unit_price=3")
height = net.height() + 5
follows = net.reach(height, survivor, 20) and net.whole(survivor, 20)
say(net.states(), net.log(survivor, 4))
verdict(not follows, "the fourth does not follow the next change", "the producers go on")
