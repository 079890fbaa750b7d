"""A transfer that a follower stored never reaches a block, because a newcomer took the follower's place
while it was cut off.

One producer and three followers that advertise no address, which is the default. One is cut off, and takes a
transfer, as it may. A new follower is started meanwhile. The cut is mended, and the old one never gets a
place again. --control starts no new one.
"""

import re
import time

from harness.case import CONTROL, say, until, verdict
from harness.cluster import Cluster

net = Cluster(1, 4, "500ms", start=False)
for i in range(1, 5):
    file = net.home(i) / "settings.toml"
    file.write_text(re.sub(r"(?m)^advertise = .*$", "", file.read_text()))
    net.set(i, "seeds", f'["{net.host(0)}:7401"]')
for i in range(4):
    net.start(i)
assert all(net.ready(i) == "ready" for i in range(4))
shop = net.payee("shop")
assert until(lambda: net.get(f"/v1/accounts/{shop}", 3).get("balance") == "1", 20)
net.isolate(3)
time.sleep(9)
net.store(3, "transfer", shop, 5)
if not CONTROL:
    net.start(4)
    assert net.ready(4) == "ready"
net.cut([])
landed = until(lambda: net.balance(shop) > 1, 90)
say([net.state(i) for i in range(4)], net.log(3, 2))
verdict(not landed, "90 s after the repair no block holds the stored transfer", "it landed")
