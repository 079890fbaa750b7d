"""A founder that is restored on a new machine, from a backup of before the chain grew, replaces final blocks.

It is given --trust-disk while no other node is in reach, and has no marks. So it sees just what the restored
producer of a chain that never grew would see. The newcomers must keep the later blocks. With --control they
run, and it is started without that option, as the runbook says.
"""

import os
import shutil

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict
from harness.changing import Changing
from harness.operating import lose_disks
from harness.runbook import meet

net, ann = Changing(1, 2), someone("ann")
assert net.reach(5)
net.json("backup", "--home", net.home(0), WORK / "backup")
for i in (1, 2):
    assert net.change("--add", net.home(i) / "card.json") and net.whole(i)
height = net.json("transfer", ann, 5)["ended_height"]
net.kill(0, *(() if CONTROL else (1, 2)))
lose_disks(net, 0)
(net.home(0) / "last-vote").unlink()
shutil.rmtree(os.environ["XDG_STATE_HOME"])
net.restore(0, WORK / "backup")
net.start(0, trust_disk=not CONTROL)
goes_on = net.reach(height, seconds=30)
say(net.states(), net.log(0, 4))
if not CONTROL:
    meet(net, 1)
    assert net.alive(1) and net.get("/v1/status", 1)["timeline"] == "first" and net.height(1) >= height - 1
verdict(goes_on and not net.balance(ann), "a final block was replaced", "the final block stands")
