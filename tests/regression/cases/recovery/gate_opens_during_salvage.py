"""`lacking_segments` is 0 on every producer while old blocks rest on one follower's disk.

All four producers had pruned under 0.1.0, and a follower kept everything. It is still down when they have
been upgraded. They give those blocks up by themselves, so all are ready and none lacks any. The follower's
disk is then replaced, and the blocks are gone.

Right: the gate stays shut until its blocks have been restored into a producer, and shared out.
With --control that is done at once.
"""

import shutil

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


def gauges(name: str) -> list[float | None]:
    return [net.metrics(i).get(name) for i in range(4)]


def is_open() -> bool:
    return gauges("lacking_segments") == [0] * 4 and gauges("ready") == [1] * 4


if CONTROL or not until(is_open, 70, 0.2):
    assert net.ready(0, 60) == "ready"
    say("the gate stays shut:", net.get("/v1/holdings"), net.log(0))
    net.stop(0)
    net.restore(0, "--partial", net.home(4))
    net.start(0)
    wait_for(is_open, 120)
shutil.rmtree(net.home(4) / "data")
net.kill(0)
say(f"block {height} gives", answer := net.block(height, 1)[0])
verdict(answer != 200, "the gate was open before the salvage, and blocks are lost", "no block is lost")
