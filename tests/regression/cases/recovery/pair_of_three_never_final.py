"""With three producers, one down and another restarted, blocks are confirmed and none becomes final.

With --control the restart has --trust-disk.
"""

from harness.case import CONTROL, say, verdict, wait_for
from harness.net import Net

net = Net(3)
assert net.reach(5)
net.kill(1, 2)
net.start(1, trust_disk=CONTROL)
before = net.get("/v1/status")["confirmed_height"]
wait_for(lambda: net.get("/v1/status")["confirmed_height"] > before + 25, what="confirming blocks")
say(net.states())
verdict(net.height() <= before + 3, "25 blocks were confirmed, and they are not final", "finality goes on")
