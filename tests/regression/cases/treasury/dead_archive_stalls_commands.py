"""The treasurer names two nodes in `--api`, and the second is down. Each time the sound first node answers
410, the client now tries the dead one for 30 s, though the command can do without that history. So running an
old `dividend` again takes a minute, where it took a moment. With --control only the first node is named.
"""

import time

from harness.case import CONTROL, verdict, wait_for
from harness.coop import Coop
from harness.net import Net

net = Net(1, 1, block_time="30ms", settings=["chain.keep_blocks=16"], start=False)
net.set(0, "archive", "false")
net.set(1, "archive", "true")
net.up()
coop = Coop(net=net)
coop.do("dividend", 30, "--id", "may")
paid_by = net.height()
wait_for(lambda: net.get("/v1/status").get("first_height", 0) > paid_by + 64, 120)
net.kill(1)

began = time.time()
coop.do("dividend", 30, "--id", "may", api=net.api(0) if CONTROL else net.api(0, 1))
took = time.time() - began
verdict(took > 25, f"a spare node that is down held the command up for {took:.0f} s", "it was not held up")
