"""Two founders that are restored from a backup of before the chain grew replace its final blocks.

They are given --trust-disk while the newcomers, which have those blocks, are out of reach. Their marks show
that they have voted since. Only --may-lose-blocks lets them go on. With --control they get no --trust-disk.
With --old the disks are lost under 0.4.0, whose marks name no roster, and this release does the restore.
"""

import sys

from harness.addresses import someone
from harness.case import BINARY, CONTROL, WORK, fourth_release, say, verdict
from harness.changing import Changing
from harness.operating import lose_disks
from harness.runbook import card, restart, try_assemble

net, founders = Changing(2, 2, binary=fourth_release() if "--old" in sys.argv else BINARY), (0, 1)
assert net.reach(5)
net.json("backup", "--home", net.home(0), WORK / "backup")
for i in (2, 3):
    assert net.change("--add", net.home(i) / "card.json")
height = net.json("transfer", someone("ann"), 5)["ended_height"]
net.kill(0, 1, 2, 3)
lose_disks(net, *founders)
net.binary = BINARY
for i in founders:
    net.restore(i, WORK / "backup")
    net.start(i, trust_disk=not CONTROL)
goes_on = net.reach(height, seconds=25)
say(net.states(), net.log(0, 4))
net.kill(*founders)
goes_on |= try_assemble(net, [card(net, i) for i in founders]).returncode == 0
restart(net, founders)
assert net.reach(height)
verdict(goes_on, "a final block was replaced", "the founders wait")
