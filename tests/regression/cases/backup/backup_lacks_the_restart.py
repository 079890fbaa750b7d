"""A full backup that was made after an emergency restart does not restore the chain.

No backup holds the home's file `timeline`. The producers lose their machines, put back their keys, genesis
and settings, and restore. With --control they have kept that file too.
"""

from harness.case import CONTROL, WORK, say, until, verdict
from harness.changing import Changing
from harness.operating import lose_disks
from harness.runbook import restart

net, stayers = Changing(5), [0, 1, 2]
assert net.reach(5)
net.stop()
hash = net.restart_without(stayers, 3, 4)["hash"]
for i in stayers:
    net.start(i)
assert net.ready(0, 60) == "ready"
net.payee("shop")
saved = net.height()
net.json("backup", "--home", net.home(0), WORK / "backup")
lose_disks(net, *stayers)
for i in stayers:
    if not CONTROL:
        (net.home(i) / "timeline").unlink()
    net.restore(i, WORK / "backup")
    net.json("chain", "restart", "join", *net.stopped(i), "--hash", hash)
restart(net, stayers)
until(lambda: not any(map(net.alive, stayers)) or net.height() > saved + 20, 40)
say(net.states()[:3], net.log(0, 2))
verdict(net.height() <= saved + 20, "the restored producers make nothing final", "the restored chain goes on")
