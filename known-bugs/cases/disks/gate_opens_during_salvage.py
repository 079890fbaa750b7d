"""`lacking_segments` is 0 on every producer while blocks that are yet to be salvaged rest on one disk.

All four producers had pruned under 0.1.0, and a follower kept everything. docs/history.md says that its
blocks are salvaged, and that `lacking_segments` "is above 0 meanwhile". The follower is upgraded 50 s after
the producers. Their tries have failed by then, the next is up to 10 minutes away, and a new link does not
bring it forward. So all are ready, and no producer lacks any. The follower's disk is then replaced, and the
blocks are gone.

With --control all are upgraded together.
"""

import shutil
import time

from harness.addresses import someone
from harness.case import BINARY, CONTROL, first_release, say, until, verdict, wait_for
from harness.net import Net

net = Net(4, 1, "50ms", start=False, binary=first_release())
for i in range(4):
    net.set(i, "keep_blocks", 16)
net.up()
height = net.json("transfer", someone("payee"), 5)["height"]
wait_for(lambda: net.height() > height + 400 and all(net.block(height, i)[0] == 410 for i in range(4)), 120)
net.stop()
net.binary = BINARY
for i in range(4):
    net.start(i)
time.sleep(0 if CONTROL else 50)
net.start(4)
assert net.ready(4, 60) == "ready"
say("the follower is back; lacking:", [net.metrics(i).get("lacking_segments") for i in range(5)])


def gauges(name: str) -> list[float | None]:
    return [net.metrics(i).get(name) for i in range(5)]


def is_open() -> bool:
    return gauges("lacking_segments")[:4] == [0] * 4 and gauges("ready") == [1] * 5


wait_for(lambda: is_open() and not until(lambda: not is_open(), 10, 0.2), 150)
say("lacking:", gauges("lacking_segments"), "forgone:", gauges("forgone_segments"), net.log(0, 3))
assert net.block(height, 4)[0] == 200
net.kill(4)
shutil.rmtree(net.home(4) / "data")
net.start(4)
net.ready(4, 60)
say(f"block {height} gives", answers := [net.block(height, i)[0] for i in (0, 4)])
verdict(200 not in answers, "the gate was open before the salvage, and blocks are lost", "no block is lost")
