"""Restored producers never take a running follower's blocks, if half of them were seated after the backup.

Two of four producers are replaced. All four lose their disks, are restored from a backup of before that, and
get --trust-disk. A follower has every block. The two founders learn the changes from it, but are no majority
of either committee. The newcomers start as followers, and never learn that they have seats: the founders show
only what they hold, and the follower is not believed, since it has dialled them. With --control they have the
follower among their seeds. With --empty nothing is restored.
"""

import sys

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict, wait_for
from harness.changing import Changing
from harness.operating import lose_disks
from harness.runbook import restart

net, seats, follower = Changing(4, 3), (0, 1, 4, 5), 6
assert net.reach(5)
net.json("backup", "--home", net.home(0), WORK / "backup")
for newcomer, leaver in (4, 2), (5, 3):
    assert net.change("--add", net.home(newcomer) / "card.json")
    wait_for(lambda: net.metrics(newcomer).get("voting") == 1)  # noqa: B023
    assert net.change("--remove", f"node{leaver}") and net.reach(net.height() + 4)
height = net.json("transfer", someone("ann"), 5)["ended_height"]
assert net.reach(height + 2, follower)
net.kill(*range(6))
lose_disks(net, *seats)
for i in seats:
    if "--empty" not in sys.argv:
        net.json("restore", "--home", net.home(i), WORK / "backup")
    net.set_seeds(i, *seats, *[follower] * CONTROL)
restart(net, seats, followers=[follower])
goes_on = net.reach(height + 15, seconds=60)
say(net.states(), net.whole_log(0), net.log(4, 5))
assert not goes_on or net.balance(someone("ann"))
verdict(not goes_on, "no producer takes the follower's blocks", "they go on")
