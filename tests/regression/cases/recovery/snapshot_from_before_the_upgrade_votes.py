"""The runbook's step for a rolled-back machine does nothing if the snapshot is from before the upgrade from
0.4.0.

Four producers of 0.4.0 stop, their machines are snapshotted, and they take this release. A payment becomes
final. The machines are then rolled back. Each operator deletes the folder of marks, as docs/tasks/recovery.md
says, and starts this release. The producers should be blank, and wait for a restart that declares its loss.
They vote at once, on the same timeline, and replace the final payment.

The promises are that a disk is blank if its mark is gone (recovery.md), and that a chain goes back only by a
restart (docs/internals/timelines.md). The cause is `judge_producer` in store/src/trust.rs. It misses a mark
only if the data has the file `marked`, which 0.4.0 did not write, although it kept marks. With --control the
snapshots are taken after the upgrade.
"""

import os
import shutil
from pathlib import Path

from harness.addresses import someone
from harness.case import BINARY, CONTROL, fourth_release, say, verdict
from harness.disks import roll_back, snapshot
from harness.operators import Operators

net, producers, payee = Operators(4, binary=fourth_release()), range(4), someone("payee")
assert net.reach(5)
if CONTROL:
    net.upgrade()
net.stop()
snapshots = [(snapshot(net, i), (net.home(i) / "last-vote").read_bytes()) for i in producers]
net.binary = BINARY
net.up()
assert net.reach(net.height() + 10)
height = net.json("transfer", payee, 5)["ended_height"]
net.kill(*producers)

shutil.rmtree(Path(os.environ["XDG_STATE_HOME"], "marrowgate-marks"))
for i, (files, mark) in enumerate(snapshots):
    roll_back(net, i, files)
    (net.home(i) / "last-vote").write_bytes(mark)
    net.start(i)
# A start leaves the traces of this release, which must not end the doubt.
net.reach(height, seconds=8)
net.stop()
for i in producers:
    net.start(i)
goes_on = net.reach(height, seconds=12)
say(net.states(), "on timeline", net.get("/v1/status").get("timeline"), net.log(0, 3))
verdict(goes_on and not net.balance(payee), "a final block was replaced", "the producers wait")
