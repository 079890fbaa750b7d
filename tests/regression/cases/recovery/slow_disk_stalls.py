"""A producer whose disk is slow must go on answering under load, and catch up soon after it.

One of four takes 0.3 s for each sync, while eight senders send through it and the others for 50 s.
With --control its disk is sound.
"""

import time

from harness.case import CONTROL, say, until, verdict
from harness.faults import delay_syncs
from harness.load import Load
from harness.loopback import http
from harness.net import Net

SLOW = 3
net = Net(4, block_time="2s")
if not CONTROL:
    delay_syncs(net, SLOW, 0.3)
loads = [Load(net, 250) for _ in range(8)]
end, silence, lag = time.time() + 50, 0.0, 0
while (asked := time.time()) < end:
    http(net.api(SLOW) + "/v1/status", timeout=60)
    silence, lag = max(silence, time.time() - asked), max(lag, net.height() - net.height(SLOW))
    time.sleep(0.2)
for load in loads:
    load.end()
say(sum(next(load.sender.nonces) for load in loads), "transfers were sent")
last, ended = net.height() + 1, time.time()
until(lambda: net.height(SLOW) >= last, 90)
late = time.time() - ended
verdict(
    silence > 10 or late > 30,
    f"it was silent for {silence:.1f} s, up to {lag} blocks behind, and level {late:.0f} s after the load",
)
