"""An honest follower with a gap keeps `lacking_segments` at 1 on every producer for ever.

Under 0.1.0 all producers pruned. A follower kept everything, but was once down for longer than their window,
and fetched a state. So it has the first blocks, a gap, and the rest. No salvage can cross the gap. But after
the upgrade its word that it has block 1 counts as hope, whatever has failed. The gate for replacing a
producer's disk never opens again, and no longer tells a real lack of one segment from none. Before the fix of
F348 the gauge was 0 between tries.

With --control the follower was never down, and its blocks are salvaged.
"""

import time

from harness.case import BINARY, CONTROL, first_release, say, until, verdict, wait_for
from harness.net import Net

net = Net(4, 1, "50ms", start=False, binary=first_release())
for i in range(4):
    net.set(i, "keep_blocks", 16)
    net.set(i, "checkpoint_blocks", 16)
net.up()
assert net.reach(150, 4)
if not CONTROL:
    net.stop(4)
wait_for(lambda: net.height() > 650 and all(net.block(200, i)[0] == 410 for i in range(4)), 150)
if not CONTROL:
    net.start(4)
    assert net.ready(4, 60) == "ready"
say("the follower answers for blocks 1 and 200 with", [net.block(it, 4)[0] for it in (1, 200)])
net.stop()
net.binary = BINARY
net.up()
time.sleep(20)


def gauges(name: str) -> list[float | None]:
    return [net.metrics(i).get(name) for i in range(4)]


opens = until(lambda: gauges("lacking_segments") == [0] * 4, 120, 0.5)
say("lacking:", gauges("lacking_segments"), "forgone:", gauges("forgone_segments"), net.log(0, 2))
verdict(not opens, "the gate stays shut for a salvage that cannot succeed", "the gate opens")
