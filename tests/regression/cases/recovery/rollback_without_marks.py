"""Producers that are rolled back and have lost their marks replace final blocks, if no node holds those.

All four are rolled back. With --quorum only three are, and the fourth was down when the blocks were made.
Either way every disk holds just what it would after a restart in new containers at the time of the snapshots.
With --control the marks are kept.
"""

import os
import shutil
import sys

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict
from harness.disks import roll_back, snapshot
from harness.operators import Operators

net, payee = Operators(4, start=False), someone("payee")
rolled_back = range(3 if "--quorum" in sys.argv else 4)


def start(nodes: range) -> None:
    for i in nodes:
        os.environ["XDG_STATE_HOME"] = str(WORK / f"state{i}")
        net.start(i)


start(range(4))
assert all(net.whole(i) for i in range(4)) and net.reach(5)
net.kill(*range(4))
snapshots = [(snapshot(net, i), (net.home(i) / "last-vote").read_bytes()) for i in rolled_back]
start(rolled_back)
assert net.whole(0) and net.reach(net.height() + 10)
height = net.json("transfer", payee, 5)["ended_height"]
net.kill(*rolled_back)
for i, (files, mark) in enumerate(snapshots):
    roll_back(net, i, files)
    (net.home(i) / "last-vote").write_bytes(mark)
    if not CONTROL:
        shutil.rmtree(WORK / f"state{i}")
start(range(4))
goes_on = net.reach(height, seconds=30)
say(net.states(), net.log(0, 4))
verdict(goes_on and not net.balance(payee), "a final block was replaced", "the producers wait")
