"""A new node follows a chain that only a retired key has signed, and calls its payments final.

The founder hands the chain to another producer, and leaves. Its node is then restored from an earlier backup,
and goes on alone. A new node has the true genesis, and the founder as its seed. It cannot be given a recent
committee to start from. With --control its seed is the present producer.
"""

from harness.case import CONTROL, WORK, say, until, verdict
from harness.changing import Changing
from harness.operating import lose_disks, seat

net, founder, successor = Changing(1, 1), 0, 1
shop = net.payee("shop")
net.json("backup", "--home", net.home(founder), WORK / "backup")
seat(net, [founder], successor)
assert net.change("--remove", "node0", via=successor)
lose_disks(net, founder)
net.stop(successor)
net.restore(founder, WORK / "backup")
net.options = ["--ignore-followers"]
net.start(founder, trust_disk=True)
net.options = []
assert net.ready(founder) == "ready", net.log(founder)
net.json("transfer", shop, 5, "--id", "never-made")
new = net.join(net.port + 2 * (successor if CONTROL else founder) + 1)
if CONTROL:
    net.stop(founder)
    net.start(successor)
say("the new node is", state := net.ready(new), net.log(new))
assert state == "ready" or not CONTROL
verdict(
    until(lambda: net.get(f"/v1/accounts/{shop}", new).get("balance") == "5000001", 5),
    "a new node shows a payment that only a retired key made final",
    "the new node shows no such payment",
)
