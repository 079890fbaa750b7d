"""One slow clock stops a chain whose majority is connected, for as long as that clock is behind.

Of four producers one is down. The other three restart after an outage of 35 s, and one of them comes back
with a clock that is an hour slow. The two with right clocks adopt the slow one's time, so no block is made
and the live computation takes no step. With --odd there are three producers and no outage: one is down, and
another's clock is set back. --control leaves the clock right.
"""

import sys
import time

from harness.case import CONTROL, say, until, verdict
from harness.faults import set_clock, with_clock
from harness.modules import locked_contract
from harness.net import Net

count = 3 if "--odd" in sys.argv else 4
net = Net(count, start=False)
for i in range(count):
    net.start(i, *with_clock(i))
assert all(net.ready(i) == "ready" for i in range(count))
_, computation = locked_contract(net)
up = range(count - 1)
net.kill(count - 1)
time.sleep(2)
if count == 4:
    for i in up:
        net.kill(i)
    time.sleep(35)
set_clock(1, 0 if CONTROL else -3600)
if count == 4:
    for i in up:
        net.start(i, *with_clock(i))
time.sleep(10)
before = net.get("/v1/status")["confirmed_height"]
time.sleep(30)
after = net.get("/v1/status")["confirmed_height"]
say(
    "node 0, whose clock is right, has",
    net.get("/v1/status")["peers"],
    "peers:",
    net.get("/v1/status")["reason"],
    net.log(0, 2),
)
set_clock(1, 0)
say(
    "with the clock set right, blocks come:",
    until(lambda: net.get("/v1/status")["confirmed_height"] > after + 5, 30),
)
verdict(
    after == before,
    f"{len(up)} of {count} producers were connected and made {after - before} blocks in 100 slots",
)
