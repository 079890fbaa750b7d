"""A new node follows a chain that only a retired key has signed, and calls its payments final.

The founder hands the chain to another producer, and leaves. Its whole machine is then rolled back, and goes
on alone. A new node has the true genesis, and the founder as its seed. With --pinned it is given a recent
committee to start from. Without one, it sees just what it would on a chain that has never changed. With
--control its seed is the present producer.
"""

import sys

from harness.case import CONTROL, say, until, verdict
from harness.changing import Changing
from harness.disks import MachineSnapshot
from harness.operating import seat

net, founder, successor = Changing(1, 1), 0, 1
shop = net.payee("shop")
before = MachineSnapshot(net, founder)
seat(net, [founder], successor)
assert net.change("--remove", "node0", via=successor)
committee, net.gives_pins = net.get("/v1/chain", successor)["committee"], False
net.kill(founder)
net.stop(successor)
before.roll_back()
net.start(founder)
assert net.ready(founder) == "ready", net.log(founder)
net.json("transfer", shop, 5, "--id", "never-made")
pin = [f'chain.committee="{committee}"'] * (CONTROL or "--pinned" in sys.argv)
new = net.join(net.port + 2 * (successor if CONTROL else founder) + 1, *pin)
if CONTROL:
    net.stop(founder)
    net.start(successor)
say("the new node is", state := net.ready(new), net.log(new))
assert state == "ready" or not CONTROL
assert state == "ready" or "has never had committee" in net.whole_log(new)
verdict(
    until(lambda: net.get(f"/v1/accounts/{shop}", new).get("balance") == "5000001", 5),
    "a new node shows a payment that only a retired key made final",
    "the new node shows no such payment",
)
