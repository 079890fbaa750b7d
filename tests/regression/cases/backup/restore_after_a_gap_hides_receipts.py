"""After a restore of a chain with given-up blocks, no node ever serves some of the restored blocks.

One old segment has been given up. Every producer is restored from a verified full backup, whose state lies
within a segment, as under load. Nothing vouches for the receipts between the last seal and that state, and
running the chain again ends at the gap. So those blocks and their transactions get 410 at every node, though
all are archives. With --control no segment is lost.
"""

import shutil

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict
from harness.loopback import http
from harness.net import Net
from harness.runbook import restart
from harness.signing import Account, transfer

settings = ["chain.archive=true", "chain.keep_blocks=16", "chain.checkpoint_bytes=4096"]
net = Net(4, block_time="80ms", settings=settings)
nodes = range(net.count)
assert net.reach(330)
net.stop()
for i in [] if CONTROL else nodes:
    for file in net.files(i, "whole-000000001") + net.files(i, "piece-000000001-*"):
        file.unlink()
net.up()
if not CONTROL:
    net.forget_missing(*nodes)
signer = Account(net)
assert net.reach((net.height() // 64 + 1) * 64 + 1)
paid = net.json("transfer", someone("ann"), 5)
for batch in range(3):
    net.ended(signer.send(*(transfer(someone(f"{batch} {i}"), 1) for i in range(300)))[-1])
net.json("backup", "--home", net.home(0), WORK / "backup")
net.run("backup", "verify", WORK / "backup")
net.kill(*nodes)
for i in nodes:
    shutil.rmtree(net.home(i) / "data")
    net.restore(i, WORK / "backup")
restart(net, nodes)
assert all(net.ready(i, 60) == "ready" for i in nodes) and net.reach(net.height() + 140)
path = f"/v1/transactions/{paid['id']}"
is_served = until(lambda: any(http(net.api(i) + path)[0] == 200 for i in nodes), 30)
say(str(http(net.api(0) + path))[:250], str(net.block(paid["height"]))[:250])
verdict(not is_served, "no node serves the receipt of a restored payment", "it is served")
