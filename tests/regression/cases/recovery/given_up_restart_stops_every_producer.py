"""One follower that still holds a given-up emergency restart stops every producer of a sound chain.

Three of five producers restart the chain, and later lose their disks. Their only backup is from before the
restart, so they move `timeline` aside, restore it and give the rest up. A fourth key
has turned up, so this time they remove the fifth by an ordinary change. Then somebody's follower, which was
off meanwhile, starts again. It shows the old restart, and each producer that it reaches stops with status 78.
With --control that follower's `data` and `timeline` are deleted first.
"""

import shutil

from harness.case import CONTROL, WORK, say, until, verdict
from harness.changing import Changing
from harness.operating import lose_disks
from harness.runbook import join, restart

net, stayers, follower = Changing(5, 1), [0, 1, 2], 5
assert net.reach(2)
net.json("backup", "--home", net.home(0), WORK / "backup")
net.stop()
join(net, follower, net.restart_without(stayers, 3, 4)["hash"])
for i in *stayers, follower:
    net.start(i)
assert net.ready(0) == "ready" and net.reach(net.height() + 5, follower)
net.stop(follower)
stayers.append(3)
lose_disks(net, *stayers)
for i in stayers:
    (net.home(i) / "timeline").unlink(missing_ok=True)
    net.json("restore", "--home", net.home(i), WORK / "backup")
restart(net, stayers)
assert all(net.ready(i, 60) == "ready" for i in stayers)
assert net.change("--remove", "node4") and net.reach(net.height() + 20)
if CONTROL:
    shutil.rmtree(net.home(follower) / "data")
    (net.home(follower) / "timeline").unlink()
net.start(follower)
until(lambda: not any(map(net.alive, stayers)), 15)
stopped = [i for i in stayers if not net.alive(i)]
say(net.states(), *(net.log(i) for i in stopped))
verdict(stopped, f"a follower of a given-up branch has stopped producers {stopped}", "the producers go on")
