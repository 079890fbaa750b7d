"""A cursor that 0.4.0 gave out skips payments after a restore.

It is only a place in the chain, and moves on with every block. The node is upgraded, restored from a backup,
and takes a payment at a height that the cursor has passed. The cursor must not go on as if nothing had come.
With --control the node is only upgraded, and the cursor must give that payment.
"""

import shutil

from harness.addresses import someone
from harness.case import CONTROL, WORK, fourth_release, say, until, verdict
from harness.loopback import http
from harness.net import Net

net = Net(block_time="20ms", settings=["chain.archive=true"], binary=fourth_release())
history = f"{net.api(0)}/v1/accounts/{someone('ann')}/history"
net.json("transfer", someone("ann"), 5)
net.json("backup", "--home", net.home(0), WORK / "backup")
assert net.reach(net.height() + 400)
page = http(history)[1]
net.upgrade()
assert http(f"{history}?cursor={page['cursor']}")[1]["entries"] == []
net.stop(0)
if not CONTROL:
    shutil.rmtree(net.home(0) / "data/chain")
    net.restore(0, WORK / "backup")
net.start(0, trust_disk=not CONTROL)
assert net.ready(0, 60) == "ready"
net.json("transfer", someone("ann"), 6)
assert net.reach(page["height"] + 5) and until(lambda: len(http(history)[1].get("entries", [])) == 2, 30)
status, rest = http(f"{history}?cursor={page['cursor']}")
say(status, rest)
assert status == 200 or (status == 400 and not CONTROL)
verdict(status == 200 and not rest["entries"], "the cursor skips a payment", "no payment is skipped")
