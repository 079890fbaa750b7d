"""Producers that are fetching their share from an archive two levels down are ready, and call it missing.

Every producer has lost its pieces. The only archive hangs below another follower, which tells the producers
that it leads to an archive, but not what that holds. So while they fetch the segments from it, they answer
200 for health, and list those blocks as `missing`, which is the manual's sign for `history forget`.

With --control the follower between them is an archive too.
"""

import time

from harness.case import CONTROL, say, verdict
from harness.load import bulk
from harness.loopback import http
from harness.net import Net

net = Net(4, 0, "50ms", ["ordinary_units=1000000"], ["chain.keep_blocks=8"], start=False)
# Only those who have a producer as a seed can dial it, as behind a firewall. That fixes the tree's shape.
for i in range(4):
    net.edit(i, 'advertise = "127.0.0.1:', 'advertise = "127.0.0.2:')
net.up()
at, kind = f"127.0.0.1:{net.port + 9}", f"chain.archive={str(CONTROL).lower()}"
net.join(net.port + 1, f"peers.advertise={at}", f"peers.listen={at}", "chain.keep_blocks=8", kind)
archive = net.join(net.port + 9, "chain.archive=true")
bulk(net, 16, 30)
assert net.reach(net.height() + 300, archive)
net.kill(0, 1, 2, 3)
for i in range(4):
    for file in net.files(i, "piece-*") + net.files(i, "seal-*") + net.files(i, "whole-*"):
        file.unlink()
    net.start(i)
seen: dict[int, object] = {}
deadline = time.time() + 90
while time.time() < deadline and not net.whole(0, 0):
    health, it = http(net.api(0) + "/v1/health")[0], net.get("/v1/holdings")
    if health == 200 and it["missing"] and 2 < it["lacking_segments"] < 8:
        seen[it["lacking_segments"]] = it["missing"]
    time.sleep(0.05)
assert net.whole(0, 0)
say("by the number of segments that a healthy producer 0 lacked, the blocks that it called missing:", seen)
verdict(seen, "a producer was healthy half way through fetching its share", "it was not healthy meanwhile")
