"""A client's free reads of balances fill a producer's disk with old states, and the producer stops.

A request for 10,000 balances holds its state, and each repeat holds it for 30 s more, with no end and
whatever room is left. While long calls change their memory, eight such states take eight times the live one.
So some thirty requests stop a producer whose disk was under half full. With --control the client asks for
9,999 balances, which holds nothing.
"""

import shutil
import time

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.churning import churn
from harness.disks import move_to_small_disk
from harness.loopback import http
from harness.net import Net

DISK = 1100
net = Net(1, 0, "500ms", ["max_live=75", "step_gap_blocks=3"], ["chain.archive=false"], start=False)
move_to_small_disk(net.home(0), f"size={DISK}m")
net.start(0)
assert net.ready(0) == "ready"
churn(net, 75)
addresses, most = [someone("anyone")] * (10_000 - CONTROL), 0
held: list[int] = []
for _ in range(14):
    for height in held:
        http(net.api(0) + "/v1/balances", {"addresses": addresses, "height": height})
    if len(held) < 8:
        held.append(http(net.api(0) + "/v1/balances", {"addresses": addresses})[1].get("height"))
    for _ in range(14):
        time.sleep(0.5)
        most = max(most, shutil.disk_usage(net.home(0)).used >> 20)
    if not net.alive(0):
        break
say(f"the node used up to {most} of its {DISK} MB:", net.state(0), net.log(0))
verdict(not net.alive(0), "reads stopped the producer", "the producer ran on")
