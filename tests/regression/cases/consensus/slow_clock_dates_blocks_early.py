"""In a bare majority of an odd number with one slow clock, a restart leaves blocks dated early.

Three of five producers are up, and the clock of one is 60 s slow. That one is stopped for 30 s. Blocks then
come at the full rate, but each is dated early by the length of the outage. With --control all clocks are
right. With --warning it asks only that every status then says that the time is in doubt.
"""

import sys
import time

from harness.case import CONTROL, say, verdict, wait_for
from harness.faults import set_clock, with_clock
from harness.net import Net

SLOW, OUTAGE = 2, 30
net = Net(5, block_time="1s", start=False)


def earliness(blocks: int) -> float:
    """How early the latest block is dated, in seconds, once that many more have come."""
    first = net.get("/v1/status")["confirmed_height"]
    wait_for(lambda: net.get("/v1/status")["confirmed_height"] >= first + blocks, 120)
    early = time.time() - int(net.get("/v1/status")["confirmed"]["time"]) / 1000
    say(f"after {blocks} blocks, the latest is dated {early:.0f} s ago")
    return early


for i in range(5):
    net.start(i, *with_clock(i))
wait_for(lambda: net.height() > 3)
set_clock(SLOW, 0 if CONTROL else -60)
time.sleep(3)
net.kill(3, 4)
assert earliness(10) < OUTAGE / 2
net.stop(SLOW)
time.sleep(OUTAGE)
net.start(SLOW, *with_clock(SLOW))
early = earliness(30)
if "--warning" in sys.argv:
    warnings = [net.get("/v1/status", i).get("time_warning") for i in range(3)]
    assert not (CONTROL and any(warnings)), warnings
    assert not all(warnings) or "time is in doubt" in net.run("status").stdout
    verdict(
        early > OUTAGE / 2 and not all(warnings),
        "blocks are dated early, and no status says so",
        "it is said",
    )
verdict(early > OUTAGE / 2, f"blocks are dated {early:.0f} s early", "blocks have the right time")
