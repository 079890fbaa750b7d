"""The documented way back from lost disks never restarts the chain if the backups are older than the
survivor's window of blocks.

Three of four producers lose their disks, and are restored from backups and started with --trust-disk. The
fourth is sound and up. They should keep its latest block and go on. But before they jump to its state they
want the block after their last, which takes two pieces, and it has one. So they wait for ever. --control
leaves the window at its default, which covers the backups' age.
"""

import shutil
import time

from harness.case import CONTROL, WORK, say, until, verdict
from harness.net import Net
from harness.runbook import restart

net = Net(4, block_time="100ms", settings=["chain.archive=false"] + ["chain.keep_blocks=64"] * (not CONTROL))
until(lambda: net.height() > 15, 30)
for i in (1, 2, 3):
    net.json("backup", "--home", net.home(i), WORK / f"backup{i}")
until(lambda: net.height() > 330, 100)
for i in (1, 2, 3):
    net.kill(i)
time.sleep(1)
before = net.height()
for i in (1, 2, 3):
    shutil.rmtree(net.home(i) / "data")
    shutil.copytree(WORK / f"backup{i}", net.home(i) / "data")
restart(net, range(4))
moved = until(lambda: net.height() > before + 20, 60)
say(net.states(), net.log(1, 3))
verdict(
    not moved,
    f"all four producers were connected, and made {net.height() - before} blocks" + " in 60 s" * (not moved),
)
