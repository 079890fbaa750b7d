"""A rolled-back follower serves an older final height, though it can reach a producer that has the later.

The fix of F15 ends its doubt once it is level with the peers that it is linked to at one moment, and it
dials one at a time. Here that is producer 0, which went down early and is cut off from producer 1. Producer
1 is a seed too and comes up 2 s later, but the follower does not catch up from it. With --control producer
0 stays down.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.cluster import Cluster
from harness.disks import roll_back, snapshot
from harness.loopback import http

net, payee = Cluster(4, 1, "1s"), someone("payee")
assert net.reach(2) and net.reach(2, 4)
net.kill(4)
files = snapshot(net, 4)
net.kill(0)
net.start(4)
assert net.ready(4) == "ready"
shown = net.json("transfer", payee, 5, api=net.api(4))["ended_height"]
net.kill(1, 2, 3, 4)
roll_back(net, 4, files)
net.cut([(0, 1), (1, 0)])
if not CONTROL:
    net.start(0)
net.start(4)
time.sleep(2)
net.start(1)
time.sleep(30)
status, reply = http(f"{net.api(4)}/v1/accounts/{payee}")
say("it had shown block", shown, "and now answers", status, reply, net.states(), net.log(4, 4))
verdict(status == 200 and reply["balance"] == "0", "it serves an older state", "it serves nothing older")
