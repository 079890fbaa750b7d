"""One slow clock of four halves the rate of blocks, and the time that it has lost is never made up while it
is needed.

Four producers, of which one is down. The clock of producer 2 is 90 s slow, and is passed over as the fix of
F60 has it. Producer 0, whose clock is right, is stopped for 35 s and started again. It dates the chain's time
from its own start (`see_block` in replica/src/freshness/clocks.rs), so to it the right clocks are 35 s
*ahead* of the chain, which is more than half of the slow one's lag of 55 s. It keeps "the chain's own time at
half speed", refuses the blocks of the two others as too far ahead, and its own early block then draws them
into the same rule. Blocks come in every other slot for twice the lag, and every log blames the chain's time.

With --control all clocks are right.
"""

import time

from harness.case import CONTROL, say, verdict, wait_for
from harness.faults import set_clock, with_clock
from harness.net import Net

net = Net(4, block_time="1s", start=False)
for i in range(4):
    net.start(i, *with_clock(i))
wait_for(lambda: net.height() > 3)
set_clock(2, 0 if CONTROL else -90)
time.sleep(3)
net.kill(3)


def rate(seconds: int) -> int:
    before = net.height(1)
    time.sleep(seconds)
    made, late = net.height(1) - before, time.time() - net.get("/v1/status", 1)["confirmed"]["time"] / 1000
    say(f"{made} blocks in {seconds} slots, and the last is dated {late:.0f} s ago")
    return made


assert rate(10) >= 9
net.stop(0)
time.sleep(35)
net.start(0, *with_clock(0))
rate(10)
made = rate(30) + rate(30)
say(net.log(1, 3))
verdict(made < 45, f"{made} blocks in 60 slots, with three of four producers connected")
