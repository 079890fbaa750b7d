"""While some links between producers are down, slots are lost for good, though a majority is fully linked.

Producers 2 to 5 of seven all hear each other. Producer 0 hears only 1, 2 and 3, producer 1 only 0 and 4,
and producer 6 only 4. Slots are 300 ms.

With --control producers 0, 1 and 6 are cut off altogether.
"""

import time

from harness.case import CONTROL, verdict
from harness.cluster import Cluster

net = Cluster(7)
cuts = [(0, 4), (0, 5), (0, 6), (1, 2), (1, 3), (1, 5), (1, 6), (2, 6), (3, 6), (5, 6)]
cuts += [(0, 1), (0, 2), (0, 3), (1, 4), (4, 6)] * CONTROL
net.cut(cuts + [(b, a) for a, b in cuts])
time.sleep(20)
before = net.get("/v1/status", 2)["height"]
time.sleep(30)
blocks = net.get("/v1/status", 2)["height"] - before
verdict(blocks < 93, f"{blocks} blocks were confirmed in 100 slots")
