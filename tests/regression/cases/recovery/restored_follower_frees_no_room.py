"""A restored follower whose disk fills as it catches up cannot be given room by its settings.

An archive follower is restored from its backup, and exits on a full disk before it has caught up. The
operator does what docs/internals/history.md says: "turning `chain.archive` off frees room at the next start,
on a full disk too". But on a backup a follower now keeps every whole until it has caught up, and it cannot
catch up without room. So it exits at each start, and advises `chain.keep_blocks`, which is already low. The
producer is up all the while, and has every block. Before the fix of F400 it was ready at once, with 1 MB.

With --control the disk is the follower's own, and no backup.
"""

import shutil
import time

from harness.case import CONTROL, WORK, say, verdict
from harness.disks import move_to_small_disk
from harness.load import bulk
from harness.net import Net

net = Net(1, 1, "100ms", sets=["ordinary_units=1000000"], start=False)
net.set(1, "checkpoint_blocks", 16)
net.set(1, "keep_blocks", 64)
net.set(1, "archive", "true")
net.up()
bulk(net, 100, 12)
assert net.reach(net.height() + 200, 1)
net.json("backup", "--home", net.home(1), WORK / "backup")
net.stop(1)
if not CONTROL:
    shutil.rmtree(net.home(1) / "data")
    shutil.move(WORK / "backup", net.home(1) / "data")
bulk(net, 60, 8)
move_to_small_disk(net.home(1), f"size={net.disk_megabytes(1) + 20}m")
net.start(1)
net.nodes[1].wait(60)
say("as an archive:", net.state(1), net.log(1))
net.set(1, "archive", "false")
net.set(1, "keep_blocks", 16)
for _ in range(4):
    net.start(1)
    net.ready(1, 40)
    time.sleep(3)
    say(net.state(1), net.disk_megabytes(1), "MB in", len(net.files(1, "whole-*")), "wholes", net.log(1))
    if net.alive(1):
        break
verdict(not net.alive(1), "turning the archive off frees no room", "it frees room, and the node runs")
