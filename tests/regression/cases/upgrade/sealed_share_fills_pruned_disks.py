"""The room is checked only in a salvage, and not when a share is fetched under a seal.

Three producers of four ran 0.1.0 with `keep_blocks`, and the fourth kept everything. Two of the three have
small disks. They duly refuse to salvage. But the third has room, salvages, and so makes seals. The two
then fetch their pieces with no regard for room, exit on a full disk, and do so again at each start. The
chain stops, and there is no way back to 0.1.0. The upgrade's check of room had passed.

The 400 MB of history stand for any history that outgrows those disks. With --three there are three
producers, so that the keeper's word is a seal. With --control no node kept everything.
"""

import shutil
import sys
import time

from harness.case import BINARY, CONTROL, first_release, say, until, verdict, wait_for
from harness.disks import move_to_small_disk
from harness.load import bulk
from harness.net import Net
from harness.runbook import restart

count, small = 3 if "--three" in sys.argv else 4, range(2)
net = Net(count, 0, "100ms", sets=["ordinary_units=1000000"], start=False, binary=first_release())
for i in range(count if CONTROL else count - 1):
    net.set(i, "keep_blocks", 16)
    net.set(i, "checkpoint_blocks", 16)
net.up()
bulk(net, 400, 35)
last = net.height()
wait_for(lambda: net.height() > last + 150 and net.block(10)[0] == 410, 120)
stopped_at = net.height()
net.stop()
say("height", last, "MB in the homes:", [net.disk_megabytes(i) for i in range(count)])
for i in small:
    move_to_small_disk(net.home(i), f"size={net.disk_megabytes(i) + 160}m")
net.binary = BINARY


def free() -> list[int]:
    return [shutil.disk_usage(net.home(i)).free >> 20 for i in small]


# The move has made copies of the disks.
restart(net, range(count))
assert until(lambda: net.height(2) > stopped_at + 10, 30), (net.states(), net.log(0, 5))
say("upgraded:", net.states(), "MB free:", free())
died = until(lambda: not all(map(net.alive, small)), 120)
time.sleep(15)
say(net.states(), "MB free:", free(), net.log(0, 4))
for _ in range(3 * died):
    for i in small:
        if not net.alive(i):
            net.start(i)
    until(lambda: not any(map(net.alive, small)), 30)
    say("after a restart:", net.states(), "MB free:", free(), net.log(0))
verdict(died, "producers that had room for the upgrade exit on a full disk", "the chain goes on")
