"""A lone producer is stopped while --trust-disk waits for its followers, and restarts the chain all the same.

Its operator has remembered a follower that is switched off, and that holds a later final payment. They stop
the producer, start the follower, and try again. With --control the follower runs from the start.
"""

from harness.addresses import someone
from harness.case import CONTROL, say, verdict, wait_for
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
net.kill(0, 1)
roll_back(net, 0, files)
if not CONTROL:
    net.start(0, trust_disk=True)
    wait_for(lambda: net.height() > 0, 20, "the wait for followers")
    net.stop(0)
    assert net.state(0) == "exit 0", net.log(0, 6)
has_restarted = (net.home(0) / "timeline").exists()
net.start(1)
net.start(0, trust_disk=True)
assert net.ready(0, 60) == "ready" and net.reach(height + 1), net.log(0, 6)
say(net.states(), net.log(0, 6))
verdict(
    has_restarted or not net.balance(ann), "a restart that was stopped has gone ahead", "the payment is kept"
)
