"""Producers whose volumes are rolled back to a snapshot vote again, and replace a final block.

The old bytes are written into the same files, as a snapshot's are, so nothing marks them as a copy. Three of
four producers come back so while the fourth is down. With --control they come back on their disks as they
were.
"""

from harness.addresses import someone
from harness.case import CONTROL, say, verdict, wait_for
from harness.disks import roll_back, snapshot
from harness.net import Net

net, payee = Net(4), someone("payee")
assert net.reach(5)
net.kill(0, 1, 2, 3)
snapshots = [snapshot(net, i) for i in range(3)]
net.up()
assert net.reach(net.height() + 10)
height = net.json("transfer", payee, 5)["ended_height"]
before = net.block(height)[1]["hash"]
net.kill(0, 1, 2, 3)
for i, files in enumerate(snapshots):
    if not CONTROL:
        roll_back(net, i, files)
    net.start(i)
if not net.reach(height, seconds=60):
    verdict(False, "the producers that were rolled back wait")
assert net.ready(0) == "ready"
wait_for(lambda: net.block(height)[0] == 200)
after = net.block(height)[1]["hash"]
say(f"final block {height} was {before}, and is {after}; the payee has {net.balance(payee)}")
verdict(after != before, "a final block was replaced", "the final block stands")
