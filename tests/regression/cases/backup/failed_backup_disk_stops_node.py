"""The disk that holds a producer's continuous backup fails, so that looking at the folder gives an I/O error.
A running node goes on, but one that is started exits with status 78, after which systemd does not try again.
The manual says that the chain never waits for the backup, and that a place which is unreachable is tried
again. With --control the backup's disk is sound.
"""

import subprocess

from harness.case import CONTROL, say, sh, verdict
from harness.disks import Disk
from harness.operating import await_backup, name_place
from harness.operators import Operators

disk = Disk("backups", 64)
net = Operators(1, start=False)
(disk.path / "node-a").mkdir()
name_place(net, 0, disk.path / "node-a")
net.up()
await_backup(net, 0, 3)
net.stop()

disk.cut()
if not CONTROL:
    device = subprocess.getoutput(f"findmnt -no SOURCE {disk.path}")
    assert device.startswith("/dev/loop")
    sh("truncate", "-s", 0, disk.image)
    sh("losetup", "--set-capacity", device)
    sh("blockdev", "--flushbufs", device)
say(subprocess.getoutput(f"ls -d {disk.path}/node-a"))
net.start(0)
state = net.ready(0)
say("the producer is", state, net.log(0, 2))
verdict(state != "ready", "a sound producer cannot start, because its backup's disk has failed", "it runs")
