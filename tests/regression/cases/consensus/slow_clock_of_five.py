"""One slow clock of five stops a bare majority, once its own producer has been restarted.

Five producers, of which two are down. The clock of producer 2 is 90 s slow, and is passed over. It is then
stopped for 35 s and started again. It dates the chain's time from its own start, so to it the two right
clocks are 35 s ahead of the chain. In `agree` (replica/src/freshness/clocks.rs) they are not "over a
minority", as they never are among a bare majority of an odd number. So it keeps the chain's time at half
speed, while the two others keep their own clocks. No block gets three votes for about 90 s.

--three and --four have that many producers, with one down. --pause uses SIGSTOP instead of a restart, and
--all restarts all that are up. --long watches the end of the halt. With --control all clocks are right.
"""

import signal
import sys
import time

from harness.case import CONTROL, say, verdict, wait_for
from harness.faults import set_clock, with_clock
from harness.net import Net

COUNT = 3 if "--three" in sys.argv else 4 if "--four" in sys.argv else 5
SLOW = COUNT // 2
net = Net(COUNT, block_time="1s", start=False)
for i in range(COUNT):
    net.start(i, *with_clock(i))
wait_for(lambda: net.height() > 3)
set_clock(SLOW, 0 if CONTROL else -90)
time.sleep(3)
net.kill(*range(SLOW + 1, COUNT))


def rate(seconds: int) -> int:
    before = net.get("/v1/status")["confirmed"]
    time.sleep(seconds)
    last = net.get("/v1/status")["confirmed"]
    made, late = int(last["height"] - before["height"]), time.time() - last["time"] / 1000
    say(f"{made} blocks in {seconds} slots, and the last is dated {late:.0f} s ago")
    return made


assert rate(10) >= 8
if "--pause" in sys.argv:
    net.signal(signal.SIGSTOP, SLOW)
    time.sleep(35)
    net.signal(signal.SIGCONT, SLOW)
else:
    away = range(0 if "--all" in sys.argv else SLOW, SLOW + 1)
    net.stop(*away)
    time.sleep(35)
    for i in away:
        net.start(i, *with_clock(i))
    time.sleep(2)
rate(10)
made = rate(30) + rate(30)
say(net.log(0, 3), net.log(SLOW, 3))
if made < 45 and "--long" in sys.argv:
    say([rate(15) for _ in range(6)])
verdict(made < 45, f"{made} blocks in 60 slots, with a majority connected")
