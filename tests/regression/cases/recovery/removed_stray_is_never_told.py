"""A producer of a lost branch, which the restored chain has removed, runs on and never hears of the conflict.

Three of four producers go on from a backup, and remove the fourth, whose machine is off. It comes back with
the lost blocks. The others find the conflict, and so show it no handover, without which it cannot check their
final block. It should be told, and follow once it joins. With --control its disk is of before the branches
parted.
"""

from harness.case import CONTROL, WORK, say, until, verdict
from harness.changing import Changing
from harness.operating import lose_disks
from harness.runbook import OTHER_TIMELINE, follow, restart

net, restored, stray = Changing(4, 0, "100ms"), (0, 1, 2), 3
assert net.reach(10)
if CONTROL:
    net.kill(stray)
    assert net.reach(net.height() + 5)
net.json("backup", "--home", net.home(0), WORK / "backup")
assert net.reach(net.height() + 30)
net.kill(*range(4))
lose_disks(net, *restored)
for i in restored:
    net.json("restore", "--home", net.home(i), WORK / "backup")
restart(net, restored)
assert all(net.whole(i) for i in restored) and net.reach(net.height() + 50)
assert net.change("--remove", "node3") and net.reach(net.height() + 5)
net.start(stray)
is_told = until(lambda: OTHER_TIMELINE in net.whole_log(stray), 40)
is_told = is_told and net.state(stray).startswith("not ready")
follow(net, stray)
is_told = is_told and net.ready(stray) == "ready"
say(net.states(), net.whole_log(stray), net.log(0, 3))
verdict(not is_told, "the stray is not told, or does not follow", "it is told, and follows")
