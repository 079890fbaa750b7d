"""A producer that was once restored never believes the newcomers that were seated while it was off.

Three producers are restored from a backup that lacks no block, and run on. One is off while two more are
seated. Then the other two founders fail, and it comes back. With the newcomers it is a majority of five,
but it does not believe their handovers, and no block is confirmed. With --control nobody was ever restored.
With --seeds the newcomers are among its seeds,
which helps.
"""

import sys

from harness.case import CONTROL, WORK, say, until, verdict, wait_for
from harness.changing import Changing
from harness.operating import lose_disks
from harness.runbook import restart

net, founders, sleeper, newcomers = Changing(3, 2, "100ms"), range(3), 2, (3, 4)
assert net.reach(10)
if not CONTROL:
    net.stop(*founders)
    net.json("backup", "--home", net.home(0), WORK / "backup")
    lose_disks(net, *founders)
    for i in founders:
        net.json("restore", "--home", net.home(i), WORK / "backup")
    restart(net, founders, followers=newcomers)
    assert all(net.whole(i) for i in founders) and net.reach(net.height() + 10)
    for i in founders:
        net.stop(i)
        net.start(i)
        assert net.whole(i) and net.reach(net.height() + 10, i)
net.stop(sleeper)
for i in newcomers:
    assert net.change("--add", net.home(i) / "card.json")
    wait_for(lambda: net.metrics(i).get("voting") == 1)  # noqa: B023
    assert net.reach(net.height() + 10, i)
height = net.height() + 30
net.kill(0, 1)
if "--seeds" in sys.argv:
    net.set_seeds(sleeper, *range(5))
net.start(sleeper)
goes_on = until(lambda: net.get("/v1/status", 3)["confirmed_height"] > height, 40)
say(net.states(), net.whole_log(sleeper), net.log(3, 3))
verdict(not goes_on, "three of five producers run, and confirm no block", "they confirm blocks")
