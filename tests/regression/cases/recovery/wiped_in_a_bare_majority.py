"""A connected majority of an odd number makes no blocks if one of it has lost its disk.

Of three producers one is down, and another restarts on an empty disk. With --control it keeps its disk.
"""

import shutil

from harness.case import CONTROL, until, verdict, wait_for
from harness.net import Net

net = Net(3)
assert net.reach(5)
net.kill(1, 2)
if not CONTROL:
    shutil.rmtree(net.home(1) / "data")
net.start(1)
wait_for(lambda: net.get("/v1/status", 1).get("peers"))
before = net.get("/v1/status")["confirmed_height"]
moved = until(lambda: net.get("/v1/status")["confirmed_height"] > before + 3, 15)
assert net.alive(1), net.log(1)
verdict(not moved, "two of three producers are connected, and made no blocks in 50 slots", "blocks were made")
