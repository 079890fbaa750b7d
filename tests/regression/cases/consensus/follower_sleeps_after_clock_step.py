"""A follower whose clock is stepped back while it has no link never dials again, until the clock has made up
the step.

The follower starts with a clock that is an hour fast. Its producer goes down, and meanwhile the clock is set
right, as NTP would. When the producer is back, every fault is repaired, yet the follower stays at its old
block and tries nobody. The replica's thread gives the replica a tick only when the wall clock reaches a
deadline that was taken from the old clock. --control leaves the clock fast.
"""

import time

from harness.case import CONTROL, say, until, verdict
from harness.faults import set_clock, with_clock
from harness.net import Net

net = Net(1, followers=1, start=False)
set_clock(1, 3600)
net.start(0)
net.start(1, *with_clock(1))
assert [net.ready(i) for i in range(2)] == ["ready"] * 2
time.sleep(2)
net.kill(0)
time.sleep(5)
set_clock(1, 3600 if CONTROL else 0)
time.sleep(3)
net.start(0)
assert net.ready(0) == "ready"
goal = net.height(0) + 5
caught_up = until(lambda: net.height(1) >= goal, 60)
say(
    "the producer:",
    net.state(0),
    "; connections that it was offered:",
    net.metrics(0)["peer_connections_total"],
)
say("the follower:", net.state(1), ";", net.get("/v1/status", 1)["reason"])
verdict(
    not caught_up,
    f"the follower {'caught up' if caught_up else 'had not dialled its seed 60 s after that came back'}",
)
