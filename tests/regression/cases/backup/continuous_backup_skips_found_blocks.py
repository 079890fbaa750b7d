"""Some old blocks are lost and given up, and are later restored from a backup that turns up. All producers
hold their share again, and a single backup has every block. But a new continuous backup leaves those blocks
out for good if its node's peers take a second to answer at its start, since it does not wait to hear what
they hold. With --control the blocks are restored without having been given up.
"""

import signal
import time

from harness.case import CONTROL, WORK, say, verdict, wait_for
from harness.operating import await_backup, name_place
from harness.operators import Operators

net = Operators(4, 1, block_time="30ms", settings=["chain.keep_blocks=64"])
assert net.reach(200)
net.json("backup", "--home", net.home(0), WORK / "old")
wait_for(lambda: all(net.get("/v1/status", i)["first_height"] > 130 for i in range(5)))
net.stop()
for i in range(4):
    for file in net.files(i, "*-000000000*"):
        if file.name.split("-")[1] == "000000000":
            file.unlink()
for i in range(5):
    net.start(i)
wait_for(lambda: net.get("/v1/holdings").get("missing"), 60, "a report of missing blocks")
if not CONTROL:
    net.forget_missing(*range(5))

net.stop(1)
net.json("restore", "--home", net.home(1), WORK / "old")
net.start(1)
wait_for(lambda: all(net.files(i, "piece-000000000-?") for i in range(4)), 90, "the pieces' return")
say("the holes of a single backup:", net.json("backup", "--home", net.home(4), WORK / "single")["holes"])

net.stop(4)
name_place(net, 4, WORK / "continuous")
net.signal(signal.SIGSTOP, *range(4))
net.start(4)
time.sleep(1)
net.signal(signal.SIGCONT, *range(4))
await_backup(net, 4, net.height(1))
holes = net.json("backup", "verify", WORK / "continuous")["holes"]
say("its node answers for block 1 with", net.block(1, 4)[0])
verdict(holes, f"the continuous backup lacks blocks {holes}, which the chain has", "it has every block")
