"""A producer's own files use up its disk's inodes while most of the bytes are free.

Every 64 blocks leave two small files that are never deleted. On a quiet chain they take 8 KiB, and a default
ext4 has two inodes for 32 KiB, so its inodes go first: 1,350 a day at 2 s blocks. The node watches only
bytes. It stops with no warning beforehand, and the remedy that it names, a lower `chain.keep_blocks`, does
not bring it back. The disk here is a tmpfs with 90 inodes, and the blocks are 20 ms. `--control` gives it
inodes enough.
"""

import os
import re
import time

from harness.case import BEGAN, CONTROL, say, verdict
from harness.disks import move_to_small_disk
from harness.net import Net

net = Net(producers=4, block_time="20ms", settings=["chain.keep_blocks=200"], start=False)
data = net.home(3) / "data"
move_to_small_disk(data, f"size=64m,nr_inodes={90_000 if CONTROL else 90}")
net.up()
while net.alive(3) and net.height() < 3_500 and time.time() - BEGAN < 130:
    time.sleep(0.5)
if net.alive(3):
    verdict(False, f"it runs on, at block {net.height(3)}")
disk, log = os.statvfs(data), net.whole_log(3)
say(
    net.state(3),
    f"with {disk.f_bavail * 100 // disk.f_blocks}% of the bytes free and {disk.f_favail} inodes",
    net.log(3, 5),
)
has_warned = re.search("WARN.*(disk|inode)", log)
net.edit(3, "keep_blocks = 200", "keep_blocks = 10")
net.start(3)
time.sleep(20)
say("with keep_blocks = 10:", net.state(3), net.log(3))
verdict(not has_warned, "it stopped on a full disk with no warning beforehand", "it warned beforehand")
