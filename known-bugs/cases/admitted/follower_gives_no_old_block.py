"""While no majority is connected a follower gives no block from before its window, though a producer has it.

With --control all producers stay up.
"""

import time

from harness.case import CONTROL, verdict, wait_for
from harness.net import Net

net = Net(4, 1, block_time="50ms", start=False)
net.set(4, "archive", "false")
net.set(4, "keep_blocks", 16)
for i in range(4):
    net.set(i, "archive", "true")
net.up()
wait_for(lambda: net.get("/v1/status", 4).get("first_height", 0) > 128, 120)
if not CONTROL:
    net.kill(2, 3)
    time.sleep(10)
assert net.block(10, 0)[0] == net.block(10, 1)[0] == 200
status, reply = net.block(10, 4)
verdict(status != 200, f"the follower answers {status} for a block that both producers give", "it gave it")
