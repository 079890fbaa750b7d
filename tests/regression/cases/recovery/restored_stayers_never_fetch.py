"""Restored producers never take a running follower's blocks, if half the backup's producers have left since.

Two of four producers leave, one after the other, and are switched off. The other two lose their disks, are
restored from a backup of before that, and both get --trust-disk. A follower has every block, and shows them
the changes. They neither fetch its blocks nor go on, and their logs say to start "the others". With --control
only one has left.
"""

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict
from harness.changing import Changing
from harness.operating import lose_disks
from harness.runbook import restart

net, stayers, follower = Changing(4, 1), [0, 1, 2, 3], 4
assert net.reach(5)
net.json("backup", "--home", net.home(0), WORK / "backup")
for _ in range(1 if CONTROL else 2):
    assert net.change("--remove", f"node{stayers.pop()}") and net.reach(net.height() + 4)
height = net.json("transfer", someone("ann"), 5)["ended_height"]
assert net.reach(height + 2, follower)
net.kill(0, 1, 2, 3)
lose_disks(net, *stayers)
for i in stayers:
    net.json("restore", "--home", net.home(i), WORK / "backup")
restart(net, stayers, followers=[follower])
goes_on = net.reach(height + 15, seconds=45)
say(net.states(), net.whole_log(0))
assert not goes_on or net.balance(someone("ann"))
verdict(not goes_on, "no producer takes the follower's blocks", "they go on")
