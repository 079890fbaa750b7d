"""While some clients read old blocks, a healthy node answers 410 for any that is older still.

Four producers with short windows hold 100 MB of history. Sixteen clients read it through a
follower, one block at a time. The producer fetches about ten stripes a second, and always begins with the
newest segment that is wanted. So a request for an early block never gets a turn, and is told after 8 s that
too few producers have sent their pieces. Taking turns would serve it within 2 s.

With --control nobody else reads.
"""

import random
import threading
import time

from harness.case import CONTROL, say, verdict, wait_for
from harness.load import bulk
from harness.net import Net

net = Net(4, 1, "50ms", settings=["chain.keep_blocks=8"], sets=["ordinary_units=1000000"])
assert net.reach(65)
first = net.height()
bulk(net, 100, 25)
last = net.height()
wait_for(lambda: all(net.get("/v1/holdings", i)["blocks"][0][0] > last for i in range(5)))
others: list[int] = []


def read() -> None:
    while True:
        others.append(net.block(random.randint(first, last), 4)[0])


for _ in range(0 if CONTROL else 16):
    threading.Thread(target=read, daemon=True).start()
time.sleep(4)
replies = [net.block(5, 4) for _ in range(3)]
say(replies[-1][1].get("message", ""))
say(f"the other readers got {others.count(200)} blocks, and 410 for {others.count(410)}")
statuses = [status for status, _ in replies]
verdict(410 in statuses, f"three requests for block 5 got {statuses}")
