"""`restore` prefers an index that has yet to cross a gap, which then lists nothing up to the restore.

An archive gives up a segment, and has a full backup. It then loses its index, and begins one with a short
hole. Later it gives up a second segment, and has another backup. A restore of both takes the first index, as
if it lacked only the second segment, and so loses the long time since. With --control only the later backup
is named.
"""

import shutil

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict
from harness.loopback import http
from harness.net import Net

net = Net(block_time="20ms", settings=["chain.archive=true", "chain.keep_blocks=16"])
history = f"{net.api(0)}/v1/accounts/{someone('ann')}/history"


def give_up(segment: int) -> None:
    assert net.reach(64 * (segment + 4))
    net.stop()
    net.files(0, f"whole-{segment:09}")[0].unlink()
    net.up()
    net.forget_missing(0)


give_up(1)
net.json("backup", "--home", net.home(0), WORK / "monday")
net.stop()
shutil.rmtree(net.home(0) / "data/accounts")
net.up()
assert until(lambda: http(history)[0] == 200, 60)
hole_ends = net.height()
give_up(second := hole_ends // 64 + 2)
height = net.json("transfer", someone("ann"), 5)["ended_height"]
history += f"?from_time={net.block(height - 1)[1]['time']}"
assert net.reach(max(net.height() + 130, 64 * second + hole_ends + 64))
assert http(history)[1]["entries"]
net.json("backup", "--home", net.home(0), WORK / "tuesday")
net.stop()
shutil.rmtree(net.home(0) / "data")
net.restore(0, *([] if CONTROL else [WORK / "monday"]), WORK / "tuesday")
net.start(0, trust_disk=True)
assert net.ready(0, 60) == "ready"
is_listed = until(lambda: http(history)[1].get("entries"), 20)
say(http(history))
verdict(not is_listed, "the restore took the index that lists less", "the payment is listed")
