"""SIGTERM while a node replays its log at a start: it exits 0 at once, hands over nothing that it has
acknowledged, and logs nothing.

A follower stores a transfer while its producer is paused, and crashes. Its supervisor starts it again,
and the operator retires it with SIGTERM a moment later. The producer is up by then. With --control the
SIGTERM comes once the node is ready.
"""

import time

from harness.addresses import sheet, someone
from harness.case import CONTROL, say, verdict
from harness.net import Net

net = Net(1, 1, block_time="2s")
net.json(
    "treasury", "create", sheet([(f"m{i}", someone(str(i)), 1) for i in range(100_000)])
)  # Something to replay.
payee = net.payee("payee")
assert net.ready(1) == "ready"
time.sleep(2)
net.kill(0)
time.sleep(4)
paid = net.store(1, "transfer", payee, 5)
say("the follower has stored", paid, "while the producer is down")
net.kill(1)
net.start(0)
assert net.ready(0) == "ready"
net.start(1)
began = time.time()
if CONTROL:
    say("the follower is", net.ready(1), f"after {time.time() - began:.2f} s")
else:
    time.sleep(0.15)
net.nodes[1].terminate()
net.nodes[1].wait(15)
log = net.whole_log(1)
say(f"SIGTERM: {net.state(1)}, and its log has {len(log.splitlines())} lines", net.log(1, 3))
time.sleep(14)
seen = net.get(f"/v1/transactions/{paid}")
say("14 s later the producer says:", seen.get("status") or seen)
if net.balance(payee) == 1 and "pending transactions" not in log:
    verdict(True, "the node stopped on SIGTERM without handing over an acknowledged transfer, or a warning")
verdict(False, "the transfer was handed over, or the node warned")
