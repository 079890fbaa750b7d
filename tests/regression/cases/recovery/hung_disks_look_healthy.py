"""While hung disks have stopped the chain, all producers are `healthy`, and one more may fail.

The disks of two of four producers hang, as shared storage does. No block is made, so neither falls behind,
and a producer's state looks at nothing else that a hung disk changes. /v1/health says that the chain stopped.
`marrowgate producers`, `final_margin` and `block_margin` say that one more producer may fail before it does.
--control stops the two processes instead.
"""

import signal
import time

from harness.case import CONTROL, say, verdict
from harness.faults import delay_syncs
from harness.loopback import http
from harness.operators import Operators

net = Operators(4, 0, "2s")
assert net.reach(4)
for i in (2, 3):
    net.signal(signal.SIGSTOP, i) if CONTROL else delay_syncs(net, i, 600)
time.sleep(10)
height = net.height()
time.sleep(60)
assert net.height() == height, "the chain has not stopped"
say("health:", http(net.api(0) + "/v1/health"))
net.run("producers")
seen = net.metrics(0)
say({name: value for name, value in seen.items() if "margin" in name or "healthy" in name})
verdict(seen["block_margin"] >= 0, "no block for a minute, and a margin to spare", "the margins are below 0")
