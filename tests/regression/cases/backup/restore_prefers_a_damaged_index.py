"""`restore` takes the index from a backup that it has just called damaged, though it was given a sound one.

An archive has given up a segment, and has two full backups since. The newer has lost one
file of its index. `restore` warns of that, copies that index all the same, and reports success. The node
sets it aside, and lists nothing from the gap on. With --control neither backup is damaged.
"""

import shutil

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict
from harness.loopback import http
from harness.net import Net

net = Net(block_time="30ms", settings=["chain.archive=true", "chain.keep_blocks=16"])
history = f"{net.api(0)}/v1/accounts/{someone('ann')}/history"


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
net.json("backup", "--home", net.home(0), WORK / "monday")
assert net.reach(net.height() + 80)
net.json("backup", "--home", net.home(0), WORK / "tuesday")
if not CONTROL:
    max((WORK / "tuesday/accounts/index").glob("run-*")).unlink()
net.stop()
shutil.rmtree(net.home(0) / "data")
net.restore(0, WORK / "monday", WORK / "tuesday")
net.start(0, trust_disk=True)
assert net.ready(0, 60) == "ready"
is_whole = until(lambda: amounts() == [5], 15)
say(http(history), net.log(0, 3))
verdict(not is_whole, "the restore took the damaged index", "the history is restored")
