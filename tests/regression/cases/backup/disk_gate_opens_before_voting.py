"""The manual says to replace the next disk once `marrowgate_ready` is 1 and `marrowgate_lacking_segments` is
0. A producer on a new disk shows both some seconds before it has recovered its votes. An operator's script
that goes on then leaves too few witnesses among three, and the chain stops until they are given
`--trust-disk`. With --control the script also waits for `marrowgate_voting`.
"""

import time
from functools import partial

from harness.case import CONTROL, say, until, verdict
from harness.operating import lose_disks
from harness.operators import Operators

net = Operators(3, block_time="2s")
last = net.count - 1
assert net.reach(3)


def gate(i: int) -> bool:
    it = net.metrics(i)
    return it.get("ready") == 1 and it.get("lacking_segments") == 0 and (not CONTROL or it["voting"] == 1)


for i in range(last):
    lose_disks(net, i)
    net.start(i)
    if not until(partial(gate, i), 25, gap=0.5):
        break
    say(f"the gate of producer {i} is open, and its marrowgate_voting is {net.metrics(i)['voting']:.0f}")

time.sleep(4)
goes_on = net.reach(net.height(last) + 2, last, 30)
say("the producers are", net.states(), net.log(0, 2))
verdict(not goes_on, "replacing disks by the manual has stopped the chain", "the chain went on")
