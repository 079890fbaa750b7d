"""An index that lacks the gap beats a backup's whole one, in a home and in a later backup.

An archive has given up a segment, and has the full backup that the manual asks for. A file of its index is
lost, so the node sets the index aside and begins one with a hole. `restore` from that backup reports success
and leaves the hole. The next backup holds the new index and not the one set aside, and since it is newer, a
restore of both onto an empty disk has the hole too. With --control no file is lost.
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
net.stop()
if not CONTROL:
    max((net.home(0) / "data/accounts/index").glob("run-*")).unlink()
net.up()
assert until(lambda: http(history)[0] == 200, 90) and net.reach(net.height() + 140)
net.json("backup", "--home", net.home(0), WORK / "tuesday")
lost = []
for home in ("its own home", "an empty home"):
    net.stop()
    if home == "an empty home":
        shutil.rmtree(net.home(0) / "data")
    net.restore(0, WORK / "monday", WORK / "tuesday")
    net.start(0, trust_disk=True)
    assert net.ready(0, 60) == "ready"
    if not until(lambda: amounts() == [5], 10):
        lost.append(home)
    say(http(history))
verdict(lost, f"the whole index is not restored to {' or '.join(lost)}", "the history is restored")
