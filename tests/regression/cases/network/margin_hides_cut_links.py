"""`producers` says that one more may fail; the operator stops that producer, as the docs allow, and all
blocks stop.

A firewall keeps node0 from node1 and node3; it still reaches node2. Asked at node2, every producer is
`healthy` and the margin is 1, though node0 can help only through node2. The margin counts only this node's
own links (replica/src/health.rs). --control has no firewall.
"""

import time

from harness.case import CONTROL, until, verdict
from harness.faults import as_group, nft
from harness.operators import Operators

net = Operators(4, block_time="2s", start=False)
for i in range(4):
    net.start(i, *as_group(i))
assert net.reach(2)
cuts = [] if CONTROL else [(0, 1), (1, 0), (0, 3), (3, 0)]
nft([f"meta skgid {40_000 + a} tcp dport {net.port + 2 * b + 1} drop" for a, b in cuts])
time.sleep(20)
safe = until(
    lambda: "1 more may fail, and finality will go on" in net.run("producers", api=net.api(2)).stdout, 10, 2
)
net.stop(2)
time.sleep(3)
before = net.height(3)
time.sleep(30)
made = net.height(3) - before
verdict(
    safe and made < 8,
    f"the margin was 1, and with node2 stopped {made} blocks became final in 15 slots",
    f"{made} blocks became final; safe={safe}",
)
