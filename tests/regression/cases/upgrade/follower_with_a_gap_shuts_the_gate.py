"""An honest follower with a gap keeps `lacking_segments` at 1 on every producer for ever.

Under 0.1.0 all producers pruned. A follower kept everything, but was once down for longer than their window,
and fetched a state. So it has the first blocks, a gap, and the rest. No salvage can cross the gap. But after
the upgrade its word that it has block 1 counts as hope, whatever has failed. The gate for replacing a
producer's disk never opens again, and no longer tells a real lack of one segment from none. Before the fix of
F348 the gauge was 0 between tries.

Right: the producers get what the follower has by a restore, and the gate opens once the operator has given
up the rest, and no sooner. With --control the follower was never down, so there is no rest.
"""

import time

from harness.case import CONTROL, first_release, say, until, verdict, wait_for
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
net.upgrade()
net.stop(4)
for i in range(2):
    net.stop(i)
    net.restore(i, "--partial", net.home(4))
    net.start(i)
    assert net.ready(i, 60) == "ready"
    if not (i or CONTROL):
        wait_for(
            lambda: "lie before a hole" in net.whole_log(2), 60, "the advice to restore a second producer"
        )
net.start(4)
assert all(net.ready(i, 90) == "ready" for i in range(5)), net.states()


def gauges(name: str) -> list[float | None]:
    return [net.metrics(i).get(name) for i in range(4)]


if not CONTROL:
    time.sleep(20)
    assert all(gauges("lacking_segments")), "the gate has opened by itself"
    net.forget_missing(0, 1, 2, 3)
opens = until(lambda: gauges("lacking_segments") == [0] * 4, 120, 0.5)
say("lacking:", gauges("lacking_segments"), "forgone:", gauges("forgone_segments"), net.log(0, 2))
assert net.block(1, 3)[0] == 200, net.get("/v1/holdings", 3)
verdict(not opens, "the gate stays shut for a salvage that cannot succeed", "the gate opens")
