"""A lone producer is put back from a snapshot, and started at once with --trust-disk. It restarts the chain
before it opens a port, and so discards a final payment that its running follower holds.

With --control its disk is not put back.
"""

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.disks import roll_back, snapshot
from harness.operators import Operators

net, ann = Operators(1, 1), someone("ann")
assert net.reach(5)
net.kill(0)
files = snapshot(net, 0)
net.start(0)
assert net.whole(0)
height = net.json("transfer", ann, 5)["ended_height"]
assert net.reach(height, 1)
net.kill(0)
if not CONTROL:
    roll_back(net, 0, files)
net.start(0, trust_disk=True)
assert net.ready(0, 60) == "ready" and net.reach(height + 1), net.log(0, 6)
say(net.states(), net.log(0, 6))
verdict(not net.balance(ann), "a final payment that a running follower held is lost", "it is kept")
