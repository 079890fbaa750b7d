"""After the upgrade, salvage fills the disks of the producers that had pruned, and the chain stops.

Three producers of four ran 0.1.0 with `keep_blocks` on small disks, and one other node kept everything. The
upgrade's check of room passes. The three then salvage all history with no regard for room, exit on a full
disk, and do so again at each start. There is no way back to 0.1.0.

The 400 MB of history stand for any history that outgrows those disks.
With --follower all four had pruned, and a follower kept everything. With --control no node kept everything.
"""

import shutil
import sys
import time

from harness.case import BINARY, CONTROL, first_release, say, until, verdict, wait_for
from harness.disks import move_to_small_disk
from harness.load import bulk
from harness.net import Net
from harness.runbook import restart

followers = int("--follower" in sys.argv)
small = range(3 + followers)
net = Net(4, followers, "100ms", sets=["ordinary_units=1000000"], start=False, binary=first_release())
for i in range(net.count if CONTROL else len(small)):
    net.set(i, "keep_blocks", 16)
    net.set(i, "checkpoint_blocks", 16)
net.up()
bulk(net, 400, 35)
last = net.height()
wait_for(lambda: net.height() > last + 150 and net.block(10)[0] == 410, 120)
stopped_at = net.height()
net.stop()
say("height", last, "MB in the homes:", [net.disk_megabytes(i) for i in range(net.count)])
for i in small:
    move_to_small_disk(net.home(i), f"size={net.disk_megabytes(i) + 160}m")
net.binary = BINARY


def free() -> list[int]:
    return [shutil.disk_usage(net.home(i)).free >> 20 for i in small]


say("MB free:", free())
# The move has made copies of the disks.
restart(net, range(net.count))
is_up = until(lambda: net.height() > stopped_at + 10, 30)
assert is_up, (net.states(), net.log(0, 5))
say("upgraded:", net.states(), "MB free:", free())
died = until(lambda: not all(map(net.alive, small)), 100)
time.sleep(10)
say(net.states(), "MB free:", free(), net.log(0, 6))
for _ in range(3 * died):
    for i in small:
        if not net.alive(i):
            net.start(i)
    until(lambda: sum(map(net.alive, small)) < len(small) - 1, 30)
    say("after a restart:", net.states(), "MB free:", free(), net.log(0))
verdict(died, "producers that had room for the upgrade exit on a full disk", "the chain goes on")
