"""With one slow clock in a bare majority, the producers come to keep different times, and half of the slots
are lost.

Three of five producers are up, and one's clock is 90 s slow. It is restarted, which takes 36 s, so blocks
are dated early by that, as documented. Its clock then falls further behind. Since the fix of F311 each
producer bounds its time by what it kept when it first followed a lone clock. That was real time for the two
that ran on, and 36 s less for the one that restarted. The two go back to real time, and the third refuses
their blocks. Before that fix all three went back together. --control leaves the clock 90 s slow.
"""

import time

from harness.case import CONTROL, say, verdict
from harness.faults import set_clock, with_clock
from harness.net import Net

SLOTS = 20
net = Net(5, block_time="2s", start=False)


def blocks_in(slots: int) -> int:
    first = net.get("/v1/status")["confirmed_height"]
    time.sleep(2 * slots)
    return int(net.get("/v1/status")["confirmed_height"] - first)


for i in range(5):
    net.start(i, *with_clock(i))
assert all(net.ready(i, 60) == "ready" for i in range(5)) and net.reach(2)
set_clock(1, -90)
time.sleep(3)
net.stop(3, 4)
time.sleep(6)
net.stop(1)
time.sleep(36)
net.start(1, *with_clock(1))
time.sleep(4)
say(f"after the restart, {blocks_in(3)} blocks in 3 slots")
set_clock(1, -90 if CONTROL else -200)
time.sleep(3)
blocks = blocks_in(SLOTS)
verdict(blocks < SLOTS - 2, f"{blocks} blocks in {SLOTS} slots")
