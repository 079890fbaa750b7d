"""An archive that is started some minutes after the restored producers loses its oldest histories.

The chain has given up a segment, and goes back to a backup. The archive, a follower, is restored from the
same backup, so its index could go back to the restored state. But it looks for such a state only once the
node is ready, and by then the node has caught up and dropped it. The index is set aside.
With --control the archive starts together with the producer.
"""

import shutil

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict
from harness.loopback import http
from harness.net import Net
from harness.runbook import follow

net = Net(1, 1, block_time="30ms", settings=["chain.archive=true", "chain.keep_blocks=16"])
history = f"{net.api(1)}/v1/accounts/{someone('ann')}/history"


def amounts() -> list[int]:
    return [int(it["amount"]) // 10**6 for it in http(history)[1].get("entries", [])]


assert net.reach(70)
early = net.json("transfer", someone("ann"), 5)["height"]
assert net.reach(early + 300) and amounts() == [5]
net.stop()
for i in range(net.count):
    net.files(i, "whole-*")[(early - 1) // 64].unlink()
net.up()
net.forget_missing(*range(net.count))
net.json("backup", "--home", net.home(1), WORK / "backup")
undone = net.json("transfer", someone("ann"), 6)["height"]
assert net.reach(undone + 140) and amounts() == [5, 6]
net.stop()
for i in 0, 1:
    shutil.rmtree(net.home(i) / "data/chain")
    net.restore(i, WORK / "backup")
net.start(0, trust_disk=True)
if CONTROL:
    follow(net, 1)
assert net.ready(0, 60) == "ready"
assert net.reach(net.json("transfer", someone("ann"), 7)["height"] + 200)
if not CONTROL:
    follow(net, 1)
assert net.ready(1, 60) == "ready"
is_whole = until(lambda: amounts() == [5, 7], 15)
say(http(history), net.log(1, 4))
verdict(not is_whole, "the late archive has lost its histories", "they are those of the restored chain")
