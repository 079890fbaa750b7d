"""Three clocks of four are an hour ahead for three seconds. Once they are right again there is no block for
an hour.

All producers are up and connected, and a restart of all does not help. With --control the clocks stay right.
"""

import time

from harness.case import CONTROL, say, verdict, wait_for
from harness.faults import set_clock, with_clock
from harness.net import Net

net = Net(4, start=False)
for i in range(4):
    net.start(i, *(with_clock(0) if i < 3 else []))
wait_for(lambda: net.height(3) > 5)
set_clock(0, 0 if CONTROL else 3600)
time.sleep(3)
set_clock(0, 0)
time.sleep(4)
first = max(map(net.height, range(4)))
time.sleep(20)
say("20 s after the clocks were right:", net.states(), net.log(0, 2))
for i in range(4):
    net.kill(i)
    net.start(i)
time.sleep(20)
say("20 s after a restart of all:", net.states(), net.log(0, 2))
made = max(map(net.height, range(4))) - first
verdict(
    made <= 0,
    "no block in 40 s (133 slots), with every clock right and every producer connected",
    f"{made} blocks were made",
)
