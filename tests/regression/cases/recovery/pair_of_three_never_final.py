"""With three producers, one down and another restarted, blocks are confirmed and none becomes final.

With --control the two restart the chain without the third.
"""

from harness.case import CONTROL, say, verdict, wait_for
from harness.net import Net
from harness.runbook import restart

net = Net(3)
assert net.reach(5)
net.kill(1, 2)
net.start(1)
if CONTROL:
    net.stop(0, 1)
    restart(net, (0, 1), without=[2])
    assert net.ready(0) == "ready"
before = net.get("/v1/status")["confirmed_height"]
wait_for(lambda: net.get("/v1/status")["confirmed_height"] > before + 25, what="confirming blocks")
say(net.states())
verdict(net.height() <= before + 3, "25 blocks were confirmed, and they are not final", "finality goes on")
