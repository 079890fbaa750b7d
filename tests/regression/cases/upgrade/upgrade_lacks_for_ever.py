"""After the upgrade of a chain whose producers had pruned old blocks, marrowgate_lacking_segments never
returns to 0.

Three producers of four ran 0.1.0 with `keep_blocks`, and the fourth kept everything. It serves those blocks,
but the others never get them or their share, so the wait that the documents demand before a disk is replaced
never ends. With --control nobody had pruned. With --blocks the others must also give those blocks.
With --all they must too, though the fourth has deleted the very first ones.
"""

import sys
import time

from harness.case import CONTROL, first_release, say, verdict, wait_for
from harness.load import bulk
from harness.net import Net

net = Net(4, block_time="100ms", sets=["ordinary_units=1000000"], start=False, binary=first_release())
for i in range(0 if CONTROL else 3):
    net.set(i, "keep_blocks", 16)
if "--all" in sys.argv:
    net.set(3, "keep_blocks", 500)
net.up()
if "--all" in sys.argv:
    wait_for(lambda: net.block(1, 3)[0] == 410, 150)
height = net.height() + 10 if "--all" in sys.argv else 10
bulk(net, 90, 12)
last = net.height()
wait_for(lambda: net.height() > last + 200)
say(f"under 0.1.0 block {height} gives", [net.block(height, i)[0] for i in range(4)])
net.upgrade()
deadline = time.time() + 60
while any(lacking := [net.metrics(i).get("lacking_segments") for i in range(4)]) and time.time() < deadline:
    time.sleep(1)
say("lacking segments:", lacking, f"; block {height} gives", [net.block(height, i)[0] for i in range(4)])
if "--blocks" in sys.argv or "--all" in sys.argv:
    assert net.block(height, 3)[0] == 200
    verdict(net.block(height)[0] != 200, "the old blocks rest on one disk", "the old blocks are shared out")
verdict(
    any(lacking),
    "60 s after the upgrade producers still lack segments that a running producer holds",
    "nobody lacks a segment",
)
