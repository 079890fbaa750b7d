"""A newcomer that joined by a state sync, and whose seat a restore has lost, stops the restored producers.

Four producers seat a fifth, and three go on from an earlier backup. Its node was set up after the backup,
as is usual. It is shown the producers' final block, has no hash at that height, and stays linked. At the next
short stall they believe its change, and vote no more, even after a restart without it. With --control it has
run every block. With --seed they have it among their seeds.
"""

import sys

from harness.case import CONTROL, WORK, say, until, verdict, wait_for
from harness.changing import Changing
from harness.operating import lose_disks
from harness.runbook import meet, restart

net, restored, newcomer = Changing(4, 1, "50ms"), (0, 1, 2), 4
assert net.reach(10)
net.json("backup", "--home", net.home(0), WORK / "backup")
if not CONTROL:
    lose_disks(net, newcomer)
assert net.reach(1200, seconds=200)
if not CONTROL:
    net.start(newcomer)
assert net.ready(newcomer) == "ready" and net.change("--add", net.home(newcomer) / "card.json")
wait_for(lambda: net.metrics(newcomer).get("voting") == 1 and net.whole(newcomer))
assert net.reach(net.height() + 20, newcomer)
say(net.get("/v1/holdings", newcomer))
net.kill(*range(5))
lose_disks(net, *restored)
for i in restored:
    net.json("restore", "--home", net.home(i), WORK / "backup")
restart(net, restored)
assert all(net.whole(i) for i in restored) and net.reach(net.height() + 3)
net.stop(*restored)
for i in restored:
    if "--seed" in sys.argv:
        net.set_seeds(i, *restored, newcomer)
    net.start(i)
assert all(net.whole(i) for i in restored) and net.reach(net.height() + 150)
meet(net, newcomer)
assert net.reach(net.height() + 5)
height = net.height() + 40
net.stop(2)
until(lambda: not net.alive(newcomer), 10)
say(net.states(), net.log(newcomer, 4))
net.kill(newcomer)
net.start(2)
goes_on = net.reach(height, 2, 20)
say(net.states(), net.log(0, 4))
verdict(not goes_on, "the newcomer has stopped the restored chain", "the restored chain goes on")
