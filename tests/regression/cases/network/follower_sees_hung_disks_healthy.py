"""While hung disks have stopped the chain, a follower says that all are healthy and that one more may fail.

The fix of F241 is for a producer's view. A follower gives no margins only when it is not current
(`producer_views` in crates/replica/src/health.rs), and producers whose disks hang still send pulses.
So `producers` prints "the chain has stopped" and "1 more may fail, and blocks will go on" together, and the
follower's `block_margin` stays 1. --control stops the two processes instead.
"""

import signal
import time

from harness.case import CONTROL, say, verdict
from harness.faults import delay_syncs
from harness.net import Net

net = Net(4, 1, "1s")
assert net.reach(4)
for i in (2, 3):
    net.signal(signal.SIGSTOP, i) if CONTROL else delay_syncs(net, i, 600)
time.sleep(6)
height = net.height()
time.sleep(20)
assert net.height() == height, "the chain has not stopped"
net.run("producers", api=net.api(4))
margins = [net.metrics(i).get("block_margin", -1) for i in (0, 4)]
say("block_margin at a producer and at the follower:", margins)
verdict(margins[1] >= 0, "no block for 20 s, and a margin to spare", "the follower names no margin to spare")
