"""A snapshot of the volume with the whole homes is put back, and a final block is replaced.

The homes of three producers of four are on one loop device, and their machine's own folders on another. The
first device's image is copied, a payment becomes final, both lose power, and the copy is mounted in place of
the first. The fourth producer is down. With --control the volume comes back as it was, and the three must go
on by themselves. With --machine both images are put back, which no node can notice: see the fault model.
"""

import os
import shutil
import sys
import time

from harness.addresses import someone
from harness.case import CONTROL, say, verdict, wait_for
from harness.disks import Disk
from harness.net import Net

homes, system = Disk("homes"), Disk("system")
os.environ["XDG_STATE_HOME"] = str(system.path / "state")
net, payee = Net(4, start=False), someone("payee")
for i in range(3):
    shutil.move(net.home(i), homes.path / f"node{i}")
    net.home(i).symlink_to(homes.path / f"node{i}")
net.up()
assert net.reach(5)
net.kill(0, 1, 2, 3)
put_back = [] if CONTROL else [homes, system] if "--machine" in sys.argv else [homes]
for disk in put_back:
    disk.snapshot()
net.up()
height = net.json("transfer", payee, 5)["ended_height"]
before = net.block(height)[1]["hash"]
time.sleep(2)
net.kill(0, 1, 2, 3)
homes.cut()
system.cut()
for disk in put_back:
    disk.roll_back()
for i in range(3):
    net.start(i)
if not net.reach(height + 20, seconds=30):
    assert not CONTROL, net.log(0, 3)
    say(net.states(), net.log(0, 2))
    assert all("lacks votes that this machine has cast" in net.whole_log(i) for i in range(3))
    verdict(False, "the producers that were rolled back wait")
wait_for(lambda: net.block(height)[0] == 200)
after = net.block(height)[1]["hash"]
say(f"final block {height} was {before}, and is {after}; the payee has {net.balance(payee)}")
verdict(after != before, "a final block was replaced", "the final block stands")
