"""A producer that returns with a change which a restore has lost halts the restored chain.

Four producers change the price. Three lose their disks, go on from an earlier backup while the fourth is off,
and make new blocks final. After a power cut, the fourth is up before most of them, and shows the lost change.
It is switched off again, but the others make no block any more. With --newcomer the change has seated the
node that returns, and with --leaver it has removed it. With --control it stays off.
"""

import sys

from harness.case import CONTROL, WORK, say, until, verdict
from harness.changing import Changing
from harness.operating import lose_disks
from harness.runbook import restart

is_newcomer = "--newcomer" in sys.argv
net, restored, absent = Changing(4, int(is_newcomer), "100ms"), (0, 1, 2), 4 if is_newcomer else 3
assert net.reach(10)
net.json("backup", "--home", net.home(0), WORK / "backup")
assert net.reach(150)
if is_newcomer:
    assert net.change("--add", net.home(absent) / "card.json")
else:
    assert net.change(*(("--remove", "node3") if "--leaver" in sys.argv else ("--set", "unit_price=2")))
assert net.reach(net.height() + 5, absent)
net.kill(*range(net.count))
lose_disks(net, *restored)
for i in restored:
    net.restore(i, WORK / "backup")
restart(net, restored)
assert all(net.whole(i) for i in restored) and net.reach(net.height() + 3)
net.kill(*restored)
net.start(0)
net.start(1)
if not CONTROL:
    net.start(absent)
    until(lambda: not net.alive(absent), 10)
    say(net.states(), net.log(absent), net.log(0, 2))
    net.kill(absent)
net.kill(0, 1)
for i in restored:
    net.start(i)
goes_on = net.ready(0, 20) == "ready" and net.reach(net.height() + 5, seconds=10)
say(net.states(), net.log(0, 2))
verdict(not goes_on, "that node is gone, and the others make no block", "the restored chain goes on")
