"""Two founders that are restored from before the chain grew replace final blocks, if 0.4.0 wrote their marks.

This is recovery/founders_ignore_their_marks where the disks are lost under 0.4.0, and today's release does
the restore. The marks show a later epoch but no roster, which is taken for "no producer was added". With
--control the chain was upgraded before the loss.
"""

from harness.addresses import someone
from harness.case import BINARY, CONTROL, WORK, fourth_release, say, verdict
from harness.changing import Changing
from harness.operating import lose_disks

net, founders, ann = Changing(2, 2, binary=fourth_release()), (0, 1), someone("ann")
assert net.reach(5)
net.json("backup", "--home", net.home(0), WORK / "backup")
for i in (2, 3):
    assert net.change("--add", net.home(i) / "card.json")
if CONTROL:
    net.upgrade()
height = net.json("transfer", ann, 5)["ended_height"]
net.kill(0, 1, 2, 3)
lose_disks(net, *founders)
net.binary = BINARY
for i in founders:
    net.json("restore", "--home", net.home(i), WORK / "backup")
    net.start(i, trust_disk=True)
goes_on = net.reach(height, seconds=30)
say(net.states(), net.log(0, 4))
verdict(goes_on and not net.balance(ann), "a final block was replaced", "the founders wait")
